"""Tests recorded voltages against the whole network's AC equations, made from exactly the inputs that were named.

Every snapshot and model differs from every other by far more than the tolerance, so a torn solution cannot pass.
"""

from __future__ import annotations

import itertools
import tomllib
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from harness.case import Case, read_case, read_outages
from harness.physics import Rules, WrongAnswer, branch_ends, check_flows, expect, lawful_state
from harness.violations import check_violations
from history.inputs import Inputs, fingerprint
from history.record import Call, Record, Violation
from history.safety import distinct, grouped, named_drafts, submissions


class Equations:
    def __init__(self, record: Record, study: Path, federation: Path) -> None:
        self._record = record
        self._case = read_case(study / "case.m")
        self._outages = read_outages(study, self._case)
        settings = tomllib.loads((federation / "federation.toml").read_text())["settings"]
        self._rules = Rules(settings["slack"] == "shared", settings["q_limits"])
        self._inputs = {center: Inputs(federation, center, record.run.seed) for center in record.run.replicas}
        self._submitted = submissions(record)
        self._scales = {
            (call.center, call.answer["model_version"]): call.sent["impedance_scale"]
            for call in record.answered("model")
        }
        self._solutions = {call.snapshot: call for call in record.answered("solution", "latest")}
        self._states: dict[int, dict[str | None, list[list[Call]]]] = {}
        reads = grouped(record.answered("area"), lambda call: (call.snapshot, call.sent.get("contingency")))
        for (snapshot, key), calls in reads.items():
            by_center = [distinct(own) for own in grouped(calls, lambda call: call.center).values()]
            if len(by_center) == len(record.run.replicas) and snapshot in self._solutions:
                self._states.setdefault(snapshot, {})[key] = by_center

    @property
    def snapshots(self) -> list[int]:
        """Those whose base case was read at every center."""
        return sorted(snapshot for snapshot, states in self._states.items() if None in states)

    def check(self, snapshot: int) -> list[Violation]:
        """Where no client learned which of two rivals won, either will do."""
        read = self._solutions[snapshot]
        solution = self._record.body(read.body)["solution"]
        drafts = [named_drafts(self._submitted.get((a["center"], snapshot), []), a, read) for a in solution["areas"]]
        complaint = "it names inputs that were not submitted"
        for named in itertools.product(*drafts):
            try:
                self._check_states(self._named_case(named), solution, self._states[snapshot])
                return []
            except WrongAnswer as wrong:
                complaint = str(wrong)
        return [Violation("equations", read.end_s, f"snapshot {snapshot}: {complaint}")]

    def _named_case(self, named: tuple[Call, ...]) -> Case:
        start, end = (self._case.bus["area"][buses] for buses in branch_ends(self._case))
        scale, files = np.ones(len(start)), []
        for call in named:
            files.append(self._inputs[call.center].snapshot(call.snapshot, call.sent["draft"]))
            if fingerprint(files[-1]) != call.sent["fingerprint"]:
                raise ValueError(f"{call} was not made from this federation's files")
            inside = (start == end) & (start == int(call.center.removeprefix("area-")))
            scale[inside] = self._scales[call.center, call.sent["model_version"]]
        branch = self._case.branch | {column: self._case.branch[column] * scale for column in "rx"}
        return replace(self._case, branch=branch).with_snapshot(b"".join(files).decode())

    def _check_states(self, case: Case, solution: Any, states: dict[str | None, list[list[Call]]]) -> None:
        for areas in self._tellings(states[None]):
            base = lawful_state(case, areas, self._rules)
            check_flows(base, solution["ties"], "id", base.is_tie)
            check_violations(base, None, _violations(areas, None))
        names = {entry["key"]: entry["id"] for area in areas for entry in area["contingencies"]}
        expect(sorted(names.values()) == sorted(self._outages), "the outages are not the study's")
        for key in filter(None, states):
            for after in self._tellings(states[key]):
                try:
                    state = lawful_state(case.without(self._outages[names[key]]), after, self._rules)
                    check_violations(state, base, _violations(areas, key))
                except WrongAnswer as wrong:
                    raise WrongAnswer(f"after outage {names[key]}: {wrong}") from None

    def _tellings(self, by_center: list[list[Call]]) -> Iterator[list[Any]]:
        """Siblings may differ in the last digits, so each distinct answer is tested in the company of the others."""
        by_center = sorted(by_center, key=lambda calls: calls[0].center)
        for turn in range(max(map(len, by_center))):
            yield [self._record.body(calls[turn % len(calls)].body) for calls in by_center]


def _violations(areas: list[Any], key: str | None) -> list[list[Any]]:
    return [[entry for entry in area["violations"] if entry["contingency"] == key] for area in areas]
