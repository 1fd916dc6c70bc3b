"""How far advisory results are from the true ones. See bench/README.md."""

from __future__ import annotations

import argparse
import json
import random
import re
from collections import Counter, defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from harness.federation import Federation, Program, Publication, split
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
        every = [{(row["contingency"], row["kind"], row["element"]) for row in area["violations"]} for area in areas]
        self.counts["violations of the studied outages"] += sum(row[0] in {None, *estimated} for row in every[1])
        self.counts["of those not listed"] += sum(row[0] in {None, *estimated} for row in every[1] - every[0])
        self.counts["listed but not true"] += len(every[0] - every[1])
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


def with_more_load(file: bytes, factor: float, outputs_too: bool = True) -> bytes:
    cells = rb"(?:(?<=,[pq]d,)|(?<=,pg,))\S+" if outputs_too else rb"(?<=,[pq]d,)\S+"
    return re.sub(cells, lambda value: b"%.3f" % (factor * float(value[0])), file)


def with_rows(file: bytes, rows: str) -> bytes:
    return file.replace(b"end,,,", rows.encode() + b"end,,,")


def without_largest_unit(file: bytes) -> bytes:
    unit, _ = max(re.findall(rb"gen,(\d+),pg,(\S+)", file), key=lambda row: float(row[1]))
    return with_rows(file, f"gen,{int(unit)},status,0\n")


def measurements(replica: Replica, error: float) -> str:
    """Of its ties in the latest solution."""
    draw, ties = random.Random(replica.center), replica.get("/v1/solutions/latest/area?lists=ties")["ties"]
    return "".join(
        f"branch,{tie['element']},{field},{tie[flow] * draw.gauss(1, error):.3f}\n"
        for tie in ties
        for field, flow in (("p_measured", "p_mw"), ("q_measured", "q_mvar"))
        if tie[flow] is not None
    )


def measure(federation: Federation, options: argparse.Namespace) -> Errors:
    """Each center is absent in turn, and the neighbour with most ties to it asks."""

    def publish(snapshot: int, files: dict[str, bytes]) -> Publication:
        publication = federation.publish(snapshot, files)
        expect(publication.solution is not None, f"snapshot {snapshot} is refused: {publication.outcome}")
        return publication

    studied = {
        center: with_more_load(file, 1 + options.rise)
        for center, file in federation.snapshot_files(options.studied).items()
    }
    if options.trip:
        studied[options.trip] = without_largest_unit(studied[options.trip])
    if options.draws_more:
        center = options.draws_more
        studied[center] = with_more_load(studied[center], 1 + options.rise, outputs_too=False)
    publish(1, studied)
    snapshot = 1
    if options.meter_error is not None:
        measured = {each.center: measurements(each, options.meter_error) for each in federation.replicas}
        publish(snapshot := 2, {center: with_rows(file, measured[center]) for center, file in studied.items()})
    publication = publish(3, federation.snapshot_files(options.equivalent))
    ties = [{tie["from_center"], tie["to_center"]} for tie in publication.solution["ties"]]
    errors = Errors()
    chosen = options.trip or options.draws_more
    for absent in [chosen] if chosen else list(federation.centers)[: options.absent]:
        neighbours = Counter(center for ends in ties if absent in ends for center in ends - {absent})
        replica = federation.centers[neighbours.most_common(1)[0][0]][0]
        order = json.dumps({"snapshot": snapshot, "absent": [absent]}).encode()
        state = replica.succeed("POST", "/v1/studies", order).json()
        while state["state"] == "pending":
            state = replica.get(f"/v1/studies/{state['study']}?wait=60")
        errors.counts[f"studies {state['reason'] or 'done'}"] += 1
        if state["state"] == "done":
            errors.add(replica, state["study"], snapshot)
    return errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to tieline split.")
    parser.add_argument("study", type=Path)
    parser.add_argument("--program", type=Path, default=Path("build/bin/tieline"))
    parser.add_argument("--studied", type=int, default=2, help="the snapshot file that the others submit")
    parser.add_argument("--equivalent", type=int, default=1, help="the one that the absent center last submitted")
    parser.add_argument("--absent", type=int, default=14, help="how many centers take a turn")
    parser.add_argument(
        "--rise", type=float, default=0, help="the share by which all loads and outputs have risen since"
    )
    parser.add_argument("--trip", metavar="CENTER", help="it alone is absent, and has lost its largest unit since")
    parser.add_argument("--draws-more", metavar="CENTER", help="it alone is absent, and its loads have risen twice")
    parser.add_argument("--meter-error", type=float, help="the ties are measured, with this relative error")
    options, settings = parser.parse_known_args()
    with TemporaryDirectory() as folder:
        settings += ["--replicas", "1", "--deadline", "300"]
        with split(
            Program(options.program.resolve()), options.study, Path(folder) / "federation", *settings
        ).running() as running:
            measure(running, options).report()


if __name__ == "__main__":
    main()
