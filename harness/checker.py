"""Checks a published solution: its base case, its outage list, and the state after any or all of its outages."""

from __future__ import annotations

import random
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

from harness.case import Case, Outage
from harness.physics import Rules, State, WrongAnswer, check_flows, checked_state, expect
from harness.replica import Replica, at_once
from harness.verdicts import check_islands, check_outage_verdicts
from harness.violations import check_standing, check_violations

PROMISED_MISMATCH_PU = 1e-3


@dataclass
class Assessment:
    """One published solution, as one replica of every center tells it."""

    replicas: Sequence[Replica]
    snapshot: int
    stage: str | None = None
    compared: int | None = None
    """What is public is read at only this many centers. A hundred copies of a long list take gigabytes."""

    def __post_init__(self) -> None:
        self.solution = self._identical("", "solution")
        self.areas = self._read("/area")
        by_key = {entry["key"]: entry for entry in self._identical("/contingencies", "contingencies")}
        own = [entry for area in self.areas for entry in area["contingencies"]]
        expect(sorted(by_key) == sorted(entry["key"] for entry in own), "the public outages are not the centers' own")
        self.outages: dict[str, Any] = {str(entry["id"]): by_key[entry["key"]] for entry in own}
        self._violations: dict[str | None, list[list[Any]]] = defaultdict(lambda: [[] for _ in self.areas])
        for holder, area in enumerate(self.areas):
            for entry in area["violations"]:
                self._violations[entry["contingency"]][holder].append(entry)

    def _read(self, tail: str, centers: int | None = None) -> list[Any]:
        if self.stage and tail:
            tail += f"{'&' if '?' in tail else '?'}stage={self.stage}"
        return at_once(self.replicas[:centers], lambda replica: replica.get(f"/v1/solutions/{self.snapshot}{tail}"))

    def _identical(self, tail: str, member: str) -> Any:
        first, *others = (answer[member] for answer in self._read(tail, self.compared))
        expect(all(other == first for other in others), f"centers differ on the {member} of snapshot {self.snapshot}")
        return first

    def areas_after(self, outage: str) -> list[Any]:
        return self._read(f"/area?contingency={quote(self.outages[outage]['key'], safe='')}")

    def violations(self, outage: str | None) -> list[list[Any]]:
        """Each center's entries for one outage, or for the base case."""
        return self._violations[None if outage is None else self.outages[outage]["key"]]

    def solved(self) -> list[str]:
        return [name for name, entry in self.outages.items() if entry["status"] == "solved"]

    def moving(self) -> list[str]:
        """The outages after which a device moves, those with the most rounds first."""
        rounds = {name: entry["settled"]["rounds"] for name, entry in self.outages.items() if "settled" in entry}
        return sorted(filter(rounds.get, rounds), key=lambda name: -rounds[name])

    def sample(self, count: int, seed: int) -> list[str]:
        """Solved outages: a third of them islanding, a third with the most violations, and the rest at random."""
        names = self.solved()
        random.Random(seed).shuffle(names)
        violations = Counter(entry["contingency"] for area in self.areas for entry in area["violations"])
        islanding = [name for name in names if self.outages[name]["islanding"]]
        severe = sorted(names, key=lambda name: -violations[self.outages[name]["key"]])
        return list(dict.fromkeys(islanding[: count // 3] + severe[: count // 3] + names))[:count]


def check_assessment(
    assessment: Assessment, case: Case, outages: dict[str, Outage], rules: Rules, names: Sequence[str]
) -> State:
    """`case` has the snapshot's values in it. Checks the state after each outage in `names`; returns the base state."""
    solution = assessment.solution
    expect(assessment.outages.keys() == outages.keys(), "the outages are not the study's")
    solved = len(assessment.solved())
    counts = {"total": len(outages), "solved": solved, "no_solution": len(outages) - solved}
    expect(counts.items() <= solution["contingencies"].items(), f"the outages should count {counts}")
    for entry in [solution] + [assessment.outages[name] for name in assessment.solved()]:
        expect(entry["max_tie_mismatch_pu"] < PROMISED_MISMATCH_PU, f"a tie mismatch is {entry['max_tie_mismatch_pu']}")
    base = checked_state(case, assessment.areas, rules)
    check_flows(base, solution["ties"], "id", base.is_tie)
    check_violations(base, None, assessment.violations(None))
    check_outage_verdicts(assessment.outages, case, outages, base)
    check_islands(solution["islands"], base, [area["center"] for area in assessment.areas])
    for name in names:
        try:
            check_outage(assessment, name, case.without(outages[name]), rules, base)
        except WrongAnswer as wrong:
            raise WrongAnswer(f"snapshot {assessment.snapshot}, outage {name}: {wrong}") from None
    return base


def check_outage(assessment: Assessment, name: str, case: Case, rules: Rules, base: State) -> State:
    """`case` has the outage in it. Returns the state after it."""
    areas = assessment.areas_after(name)
    state = checked_state(case, areas, rules, base)
    check_standing(state, base, [area["violations"] for area in areas])
    check_listing(assessment.outages[name], assessment.violations(name), state, base)
    return state


def check_listing(entry: Any, violations: list[list[Any]], state: State, base: State) -> None:
    """An outage's public entry, and each center's violations for it, fit the state after it."""
    expect(entry["islanding"] == (base.live != state.live).any(), "`islanding` is wrong")
    check_violations(state, base, violations)
    overloaded = {int(found["element"]) for area in violations for found in area if found["kind"] == "flow"}
    ties = {row for row in overloaded if state.is_tie[row - 1]}
    expect(set(map(int, entry["overloaded_ties"])) == ties, f"`overloaded_ties` should be {sorted(ties)}")
