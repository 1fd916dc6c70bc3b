"""Two owners' tables of one tap, whose steps differ only in their shunts."""

import pytest
from named_networks import write_study
from test_taps_of_ties import transformer

from harness.federation import split


@pytest.mark.parametrize(("first", "other_first"), [(-1, 0), (0, -1), (0, 0)])
def test_a_common_step_is_found(program, tmp_path, first, other_first):
    def divided(name, b_pu, steps):
        rows = (f"Tap,{step},{1 - step / 50},{(-0.2 - step / 100) / b_pu}" for step in steps)
        tables = transformer(2) | {"tap_step": ";".join(["tap,position,ratio,b_factor", *rows])}
        tables["branch"] = tables["branch"].replace("Vale,Low,0.1,-0.2", f"Vale,Low,0.1,{b_pu}")
        study = write_study(tmp_path / f"{name} study", tables, "North,branch,North")
        return split(program, study, tmp_path / name, "--replicas", 1)

    model, federation = "centers/area-2/model.csv", divided("mixed", -0.1, range(first, 3))
    (federation.folder / model).write_text((divided("other", -0.3, range(other_first, 3)).folder / model).read_text())
    with federation.running():
        publication = federation.publish(1, federation.snapshot_files(1))
    assert publication.solution, f"both stand at the same step, yet {publication.outcome}"
