"""Runs every check on a record, and says what they found and how much they saw."""

from __future__ import annotations

import multiprocessing
import os
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from history import answers, contents, health, liveness, parted, safety, studies, verdicts
from history.equations import Equations
from history.evidence import shows_published
from history.record import Record, Violation, clock

CHECKS = [
    check
    for rules in (safety, contents, verdicts, answers, health, liveness, parted, studies)
    for check in rules.CHECKS
]
SHOWN_PER_RULE = 6
_equations: Equations
"""Forked workers inherit it."""


def _check_equations(snapshot: int) -> list[Violation]:
    return _equations.check(snapshot)


def violations(record: Record, equations: Equations) -> list[Violation]:
    global _equations
    _equations = equations
    found = [violation for check in CHECKS for violation in check(record)]
    for layout in set(range(len(record.layouts))) - set(map(equations.layout, equations.snapshots)):
        complaint = f"no solution of layout {layout} was read at every center"
        found.append(Violation("equations", record.calls[-1].end_s, complaint))
    # Not a Pool: that ends its workers by SIGTERM, which one with an inherited handler can sleep through.
    with ProcessPoolExecutor(min(6, len(os.sched_getaffinity(0))), multiprocessing.get_context("fork")) as workers:
        found += [violation for each in workers.map(_check_equations, equations.snapshots) for violation in each]
    return sorted(found, key=lambda violation: violation.at_s)


def strikes_mid_solve(record: Record) -> int:
    lives = liveness.lives(record).values()
    spans_s = [(life.start_s, life.outcome.end_s) for life in lives if life.outcome and shows_published(life.outcome)]
    moments_s = [moment_s for fault in record.faults for moment_s in fault.aimed_s]
    return sum(any(start_s < moment_s < end_s for start_s, end_s in spans_s) for moment_s in moments_s)


def _print_coverage(record: Record) -> None:
    outcomes: dict[str, Counter[str]] = defaultdict(Counter)
    slowest_s: dict[str, float] = defaultdict(float)
    for life in liveness.lives(record).values():
        if outcome := life.outcome:
            name = next((fault.name for fault in record.faults_during(life.start_s, outcome.end_s)), "no fault")
            outcomes[name][outcome.answer["reason"] or "published"] += 1
            if shows_published(outcome):
                slowest_s[name] = max(slowest_s[name], outcome.end_s - life.start_s)
    struck = Counter(fault.name for fault in record.faults)
    print(f"{'fault':32} times  slowest  snapshots")
    for name in sorted({*outcomes, *struck}):
        counts = ", ".join(f"{count} {outcome}" for outcome, count in outcomes[name].most_common())
        print(f"{name:32} {struck[name]:5} {slowest_s[name]:6.2f} s  {counts}")
    if aimed := sum(len(fault.aimed_s) for fault in record.faults):
        print(f"{strikes_mid_solve(record)} of {aimed} aimed strikes fell between a submission and its publication")
    _print_rarities(record)
    statuses = Counter(call.status for call in record.calls)
    print(f"{len(record.calls)} calls, by status (0 for no answer): {dict(sorted(statuses.items()))}")


def _print_rarities(record: Record) -> None:
    solutions = {call.snapshot: call for call in record.answered("solution")}
    counts = [record.body(call.body)["solution"]["contingencies"] for call in solutions.values()]
    unsolved = {verdict: sum(each.get(verdict, 0) for each in counts) for verdict in verdicts.VERDICTS}
    print(f"outages without a solution: {unsolved}; last states read: {len(list(record.answered('last state')))}")
    if silences_s := [fault.silent_s[1] - fault.silent_s[0] for fault in record.faults if fault.silent_s]:
        print(f"{len(silences_s)} silences beside lost disks, of {min(silences_s):.0f} to {max(silences_s):.0f} s")
        print(f"in {sum(bool(fault.forgetful) for fault in record.faults)} of them the loss was certain")


def report(record: Record, networks: Sequence[tuple[Path, Path]]) -> bool:
    equations = Equations(record, networks)
    found = violations(record, equations)
    _print_coverage(record)
    print(f"{len(equations.snapshots)} solutions were tested against the AC equations of their named inputs")
    counts: Counter[str] = Counter()
    for violation in found:
        counts[violation.rule] += 1
        if counts[violation.rule] <= SHOWN_PER_RULE:
            near = [
                fault.name for fault in record.faults_during(violation.at_s - record.run.deadline_s, violation.at_s)
            ]
            print(f"VIOLATION {violation.rule}, at {clock(violation.at_s)}, near {near}: {violation.evidence}")
    print(f"seed {record.run.seed}: {f'violations {dict(counts)}' if found else 'every promise was kept'}")
    return not found
