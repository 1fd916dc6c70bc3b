"""Outages that 0.3.0 stored in areas whose equations have twin roots. This keeps those of a case:

PYTHONPATH=.:tests/support python3 tests/cluster/test_released_twins.py RELEASED_PROGRAM CASE
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest
from released_copies import federation_on
from released_data import FOLDER, KEPT, anonymous, set_center_keys

from harness.federation import Program, split


def flows_after_outages(federation):
    """MW into every tie, by center, outage and tie."""
    flows = {}
    for replica in federation.replicas:
        for outage in replica.get("/v1/solutions/1/contingencies?status=solved")["contingencies"]:
            for tie in replica.get(f"/v1/solutions/1/area?contingency={outage['key']}&lists=ties")["ties"]:
                flows[f"{replica.center} {outage['key']} {tie['id']}"] = round(tie["p_mw"], 3)
    return flows


def keep(program, case, work, archive):
    (work / "study").mkdir()
    federation = split(program, shutil.copy(case, work / "study/case.m"), work / "fed", "--replicas", 1)
    set_center_keys(federation.folder)
    with federation.running():
        assert federation.publish(1, federation.snapshot_files(1)).solution
        (work / "answers.json").write_text(json.dumps(flows_after_outages(federation)))
    with tarfile.open(archive, "w:xz", preset=9) as kept:
        for path in (path for pattern in KEPT for path in sorted(work.glob(pattern))):
            kept.add(path, path.relative_to(work), filter=anonymous)


@pytest.mark.parametrize("archive", sorted(FOLDER.glob("twins/*.tar.xz")), ids=lambda path: path.name)
def test_every_outage_reads_back_on_the_root_that_was_solved(program, archive, tmp_path):
    with tarfile.open(archive) as kept:
        kept.extractall(tmp_path / "released")
    with federation_on(program, tmp_path / "released", tmp_path / "fed", "--replicas", 1).running() as federation:
        then = json.loads((tmp_path / "released/answers.json").read_text())
        assert flows_after_outages(federation) == pytest.approx(then, abs=0.1)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        source = Path(sys.argv[2])
        keep(Program(Path(sys.argv[1]).resolve()), source, Path(scratch), FOLDER / f"twins/{source.stem}.tar.xz")
