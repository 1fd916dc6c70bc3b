"""`verify` passes a small network whose rated switches make a loop."""

import pytest
from importing import published
from open_bugs import promised
from raw_records import changed, network
from test_lost_in_import import FEEDERS, study_of
from test_side_effects_of_imports import STATION


@pytest.mark.parametrize("mw", [0.01, 0.6, 5])
def test_its_solution_is_verified(program, tmp_path, mw):
    switches = [f"inode={one} jnode={other} type=2 rate1=65" for one, other in ("12", "13", "32")]
    case = FEEDERS | STATION | network(subnode=[f"inode={node} ibus=2" for node in "123"], subswd=switches)
    case = changed(changed(case, "load", f"pl={mw} ql=0", 0), "generator", f"pg={mw}")
    (listed := tmp_path / "list.csv").write_text("id,kind,element\nOnly,switch,VL2-Sw-1-2-1\nend,,\n")
    with published(program, study_of(program, tmp_path, case, "--outages", listed)) as federation:
        verified = program.run("verify", "--config", federation.folder / "centers/area-1/replica-0.toml", 1)
    promised(verified.returncode == 0, verified.stderr)
