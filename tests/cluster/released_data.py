"""Data that a released program stored, and the answers that it gave. Run this to keep those of another release:

PYTHONPATH=.:tests/support python3 tests/cluster/released_data.py RELEASED_PROGRAM NAME
"""

from __future__ import annotations

import json
import re
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import Any

from tiny import Bus, Line, Unit

from harness.case import PV
from harness.federation import Federation, Program, now, split

FOLDER = Path(__file__).with_name("released")
PUBLISHED = 1, 2, 4
REFUSED = 3
SYNTH = "--areas 3 --buses 60 --ties 7 --contingencies 24 --snapshots 4 --multi-element-share 0.1 --limited-share 0.3"
KEPT = "study/case.m", "answers.json", *(f"fed/centers/*/{name}" for name in ("*.m", "*.csv", "snapshots", "data"))
LEFT_OUT = "replica-of", "started-with"
"""These name the founders' certificates and a path, which are new in every run."""


def set_center_keys(federation: Path) -> None:
    """Outage keys and model versions follow from a center's key, so both runs use the same one, which is no secret."""
    for center in federation.glob("centers/*"):
        (center / "keys/center.key").write_text(f"the public stand-in for the key of {center.name}\n")


def paths_of(replica: Any, snapshot: int) -> list[str]:
    solution = f"/v1/solutions/{snapshot}"
    keys = [outage["key"] for outage in replica.get(f"{solution}/contingencies")["contingencies"]]
    tails = ["", "/contingencies", "/area", *(f"/area?contingency={key}" for key in keys)]
    return [solution + tail for tail in tails]


def add_rare_elements(study: Path) -> int:
    """Gives the row of a tie that the network can do without."""
    text = (study / "case.m").read_text()
    tables = {name: rows.split(";")[:-1] for name, rows in re.findall(r"mpc\.(\w+) = \[(.*?)\]", text, re.S)}
    at_400_kv = [row.split() for row in tables["bus"] if row.split()[9] == "400"]
    hub = {int(row[6]): int(row[0]) for row in at_400_kv}
    buses = {
        101: Bus(2, pd=8, qd=2),  # Behind one tie, so its owner's outage darkens another center's bus.
        102: Bus(2, PV),  # With the next, a second island that spans two centers.
        103: Bus(3, pd=20, qd=5),
        104: Bus(3, pd=51),  # Close to collapse once one of its two ties is lost.
        105: Bus(1, pd=70),  # Collapses without one of its two lines.
        106: Bus(2, pd=5),  # Behind one line.
        107: Bus(2, pd=33),  # Weakly tied.
        108: Bus(3, PV, pd=60),  # Its unit reaches its reactive limit after an outage.
        109: Bus(1, pd=-6),  # An infeed behind one line.
        110: Bus(1, pd=-4),  # With the next, dark in the base case.
        111: Bus(1, pd=7),
    }
    lines = [Line(hub[1], 101), Line(102, 103), Line(hub[2], 106), Line(hub[1], hub[3], x=0.3)]
    lines += [Line(hub[1], bus, x=1) for bus in (104, 105, 107, 108) for _ in range(2)]
    lines += [Line(hub[1], 109), Line(110, 111)]
    added = {
        "bus": [bus.row(number) for number, bus in buses.items()],
        "gen": [Unit(102, pg=20, pmax=50).row(), Unit(108, pg=10, pmax=20, qmax=6).row()],
        "branch": [line.row() for line in lines],
    }
    for name, rows in added.items():
        width = len(tables[name][0].split())
        more = "".join(" ".join((row.split() + ["0"] * width)[:width]) + ";\n" for row in rows)
        text = re.sub(rf"(mpc\.{name} = \[.*?)\]", rf"\g<1>{more}]", text, flags=re.S)
    text += f"mpc.dcline = [\n{hub[1]} {hub[2]} 1 15 0 2 -3 1 1 -99 99 -99 99 -99 99 0.2 0.02;\n];\n"
    (study / "case.m").write_text(text)
    first = len(tables["branch"]) + 1
    with (study / "contingencies.csv").open("a") as outages:
        outages.writelines(f"added-{row},branch,{row}\n" for row in range(first, first + len(lines)))
        # What darkens another center's bus takes the general path, here with a sag and with a limit.
        for name, row in ("sag", first + 4), ("limit", first + 10):
            outages.write(f"{name},branch,{first}\n{name},branch,{row}\n")
    return first + 3


def open_one_end(federation: Path, tie: int) -> None:
    file = federation / "centers/area-3/snapshots/2.csv"
    file.write_text(file.read_text().replace("end,,,", f"branch,{tie},status,0\nend,,,"))


def answers_of(replica: Any, paths: list[str]) -> dict[str, Any]:
    """Seven decimals halve the size."""
    answers = {path: replica.call("GET", path) for path in paths}
    return {
        path: [status, json.loads(body, parse_float=lambda text: round(float(text), 7))]
        for path, (status, body) in answers.items()
    }


def record_answers(federation: Federation) -> dict[str, Any]:
    """By center and path."""
    paths = [path for snapshot in PUBLISHED for path in paths_of(federation.replicas[0], snapshot)]
    paths += [f"/v1/snapshots/{REFUSED}", "/v1/solutions/latest"]
    return {replica.center: answers_of(replica, paths) for replica in federation.one_per_center()}


def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    if Path(entry.name).name in LEFT_OUT:
        return None
    entry.uid = entry.gid = entry.mtime = 0
    entry.uname = entry.gname = ""
    return entry


def keep(work: Path, patterns: tuple[str, ...], file: Path) -> None:
    with tarfile.open(file, "w:xz", preset=9) as archive:
        for path in (path for pattern in patterns for path in sorted(work.glob(pattern))):
            archive.add(path, path.relative_to(work), filter=anonymous)


def make(program: Program, name: str, work: Path) -> None:
    program.succeed("synth", work / "study", *SYNTH.split())
    spare_tie = add_rare_elements(work / "study")
    federation = split(program, work / "study", work / "fed")
    set_center_keys(federation.folder)
    open_one_end(federation.folder, spare_tie)
    with federation.running():
        for snapshot in sorted([*PUBLISHED, REFUSED]):
            files = federation.snapshot_files(snapshot)
            if snapshot == REFUSED:
                federation.replicas[0].submit(snapshot, now(), files["area-1"])
                assert federation.replicas[0].outcome(snapshot)["state"] == "incomplete"
            else:
                assert federation.publish(snapshot, files).solution
        (work / "answers.json").write_text(json.dumps(record_answers(federation)))
        for replica in federation.one_per_center():
            federation.kill(replica)  # It leaves a write-ahead log, which the next program must read too.
    keep(work, KEPT, FOLDER / f"{name}.tar.xz")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(Program(Path(sys.argv[1]).resolve()), sys.argv[2], Path(scratch))
