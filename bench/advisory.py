"""How far advisory results are from the true ones. See bench/README.md."""

from __future__ import annotations

import argparse
import json
from collections import Counter, defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from harness.federation import Federation, Program, split
from harness.physics import expect
from harness.replica import Replica

SEVERE_OUTAGES = 10
"""Of the asker's own: those that move its ties most, where the stand-in matters most."""


class Errors:
    def __init__(self) -> None:
        self.samples: dict[str, list[float]] = defaultdict(list)
        self.counts: Counter[str] = Counter()

    def add_state(self, case: str, estimate: Any, truth: Any) -> None:
        for row, true in zip(estimate["buses"], truth["buses"], strict=True):
            if row["vm_pu"] is not None and true["vm_pu"] is not None:
                self.samples[f"{case}: voltage, pu"].append(abs(row["vm_pu"] - true["vm_pu"]))
        for row, true in zip(estimate["branches"], truth["branches"], strict=True):
            if row["loading_percent"] is not None and true["loading_percent"] is not None:
                self.samples[f"{case}: loading, points"].append(abs(row["loading_percent"] - true["loading_percent"]))
        for row, true in zip(estimate["ties"], truth["ties"], strict=True):
            if row["p_mw"] is not None and true["p_mw"] is not None:
                self.samples[f"{case}: tie flow, MW"].append(abs(row["p_mw"] - true["p_mw"]))

    def add(self, replica: Replica, study: str, snapshot: int) -> None:
        def both(tail: str) -> list[Any]:
            return [replica.get(f"/v1/{path}/{tail}") for path in (f"studies/{study}", f"solutions/{snapshot}")]

        estimated, solved = ({row["key"]: row for row in each["contingencies"]} for each in both("contingencies"))
        common = {key for key, row in estimated.items() if row["reason"] is None and solved[key]["reason"] is None}
        self.counts["outages"] += len(estimated)
        self.counts["outages with a state in only one"] += sum(
            (row["reason"] is None) != (solved[key]["reason"] is None) for key, row in estimated.items()
        )
        areas = both("area")
        self.add_state("base case", *areas)
        found, true = (
            {
                (row["contingency"], row["kind"], row["element"])
                for row in area["violations"]
                if row["contingency"] is None or row["contingency"] in common
            }
            for area in areas
        )
        for name, rows in (("missed", true - found), ("false", found - true)):
            self.counts[f"elements {name} after some outage"] += len({row[1:] for row in rows})
        self.counts["elements missed altogether"] += len({row[1:] for row in true} - {row[1:] for row in found})
        self.counts.update({"true violations": len(true), "missed": len(true - found), "false": len(found - true)})

        def moves_ties_by(key: str) -> float:
            ties = replica.get(f"/v1/solutions/{snapshot}/area?contingency={key}&lists=ties")["ties"]
            pairs = zip(ties, areas[1]["ties"], strict=True)
            return float(sum(abs((after["p_mw"] or 0) - (before["p_mw"] or 0)) for after, before in pairs))

        own = sorted((key for key in common if solved[key]["center"] == replica.center), key=moves_ties_by)
        for key in own[-SEVERE_OUTAGES:]:
            self.add_state("severe outages", *both(f"area?contingency={key}&lists=buses,branches,ties"))

    def report(self) -> None:
        print(f"{'':32}{'median':>10}{'p99':>10}{'worst':>10}")
        for name, values in self.samples.items():
            print(f"{name:32}" + "".join(f"{value:10.2g}" for value in np.percentile(values, [50, 99, 100])))
        print(", ".join(f"{name} {count}" for name, count in self.counts.items()))


def measure(federation: Federation, studied: int, equivalent: int, most_absent: int) -> Errors:
    """Each center is absent in turn, and the neighbour with most ties to it asks."""
    for snapshot, number in enumerate((studied, equivalent), 1):
        publication = federation.publish(snapshot, federation.snapshot_files(number))
        expect(publication.solution is not None, f"snapshot {snapshot} is refused: {publication.outcome}")
    ties = [{tie["from_center"], tie["to_center"]} for tie in publication.solution["ties"]]
    errors = Errors()
    for absent in list(federation.centers)[:most_absent]:
        neighbours = Counter(center for ends in ties if absent in ends for center in ends - {absent})
        replica = federation.centers[neighbours.most_common(1)[0][0]][0]
        order = json.dumps({"snapshot": 1, "absent": [absent]}).encode()
        state = replica.succeed("POST", "/v1/studies", order).json()
        while state["state"] == "pending":
            state = replica.get(f"/v1/studies/{state['study']}?wait=60")
        errors.counts[f"studies {state['reason'] or 'done'}"] += 1
        if state["state"] == "done":
            errors.add(replica, state["study"], 1)
    return errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to tieline split.")
    parser.add_argument("study", type=Path)
    parser.add_argument("--program", type=Path, default=Path("build/bin/tieline"))
    parser.add_argument("--studied", type=int, default=2, help="the snapshot file that the others submit")
    parser.add_argument("--equivalent", type=int, default=1, help="the one that the absent center last submitted")
    parser.add_argument("--absent", type=int, default=14, help="how many centers take a turn")
    options, settings = parser.parse_known_args()
    with TemporaryDirectory() as folder:
        settings += ["--replicas", "1", "--deadline", "300"]
        with split(
            Program(options.program.resolve()), options.study, Path(folder) / "federation", *settings
        ).running() as running:
            measure(running, options.studied, options.equivalent, options.absent).report()


if __name__ == "__main__":
    main()
