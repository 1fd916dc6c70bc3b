"""Steps that many tests take."""

from __future__ import annotations

import re
from collections.abc import Sequence
from pathlib import Path

from harness.case import Case, read_case, read_outages
from harness.checker import Assessment, check_assessment
from harness.federation import Federation
from harness.physics import Rules
from harness.replica import Replica


def snapshot_case(study: Path, number: int) -> Case:
    return read_case(study / "case.m").with_snapshot((study / f"snapshots/{number}.csv").read_text())


def publish(federation: Federation, snapshot: int, number: int = 1, through: Sequence[Replica] = ()) -> Assessment:
    """Publishes the centers' files `number` as `snapshot`."""
    through = through or federation.one_per_center(snapshot)
    publication = federation.publish(snapshot, federation.snapshot_files(number), through)
    assert publication.outcome["state"] == "published", publication.outcome
    return Assessment(through, snapshot)


def check(assessment: Assessment, study: Path, number: int, sample: int, rules: Rules | None = None) -> None:
    case = snapshot_case(study, number)
    names = assessment.sample(sample, seed=number)
    check_assessment(assessment, case, read_outages(study, case), rules or Rules(), names)


def told(assessment: Assessment) -> object:
    """All that a solution says, without its age."""
    areas = [{name: part for name, part in area.items() if name != "age_s"} for area in assessment.areas]
    return assessment.solution, assessment.outages, areas


def with_load_in_kilowatts(text: bytes) -> tuple[bytes, int]:
    """A snapshot file with its largest load mistyped, and that load's bus."""
    bus, load = max(re.findall(r"^bus,(\d+),pd,(\S+)$", text.decode(), re.M), key=lambda row: float(row[1]))
    return text.replace(f"bus,{bus},pd,{load}".encode(), f"bus,{bus},pd,{1000 * float(load)}".encode()), int(bus)
