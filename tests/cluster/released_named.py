"""What a released program stored for a named model with devices. Run this to keep that of another release:

PYTHONPATH=.:tests/support python3 tests/cluster/released_named.py RELEASED_PROGRAM NAME
"""

from __future__ import annotations

import json
import sys
import tempfile
from pathlib import Path

from released_data import FOLDER, answers_of, keep, paths_of, set_center_keys

from harness.federation import Program, split

NAMED = FOLDER / "named"
SYNTH = "--areas 2 --buses 100 --ties 5 --contingencies 24 --snapshots 2 --controls --steps --schemes"
KEPT = "study/case.csv", "answers.json", *(f"fed/centers/*/{name}" for name in ("*.csv", "snapshots", "data"))


def make(program: Program, name: str, work: Path) -> None:
    program.succeed("synth", work / "study", *SYNTH.split())
    federation = split(program, work / "study", work / "fed", "--settle")
    set_center_keys(federation.folder)
    with federation.running():
        for snapshot in (1, 2):
            assert federation.publish(snapshot, federation.snapshot_files(snapshot)).solution
        paths = paths_of(federation.replicas[0], 2)
        paths += [f"{path}&stage=settled" for path in paths if "contingency=" in path]
        paths += ["/v1/solutions/2/alarms", "/v1/solutions/2/causes"]
        answers = {replica.center: answers_of(replica, paths) for replica in federation.one_per_center()}
    (work / "answers.json").write_text(json.dumps(answers))
    keep(work, KEPT, NAMED / f"{name}.tar.xz")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(Program(Path(sys.argv[1]).resolve()), sys.argv[2], Path(scratch))
