"""What must happen, given the faults in the record. The outcome of a snapshot is the one in the event stream."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import median_high

from history.evidence import SOLUTION_READS, grouped, shows_published
from history.faults import DECISION_S
from history.record import Call, Fault, Record, Violation

DOOMS = {"measured apart": ("measurements_apart",), "overloaded": ("shortfall", "diverged")}
"""Steps of the workload that must be refused, with the reasons that fit."""


@dataclass
class Life:
    """One snapshot."""

    submits: list[Call]
    outcome: Call | None

    @property
    def start_s(self) -> float:
        return min(call.start_s for call in self.submits)

    @property
    def doom(self) -> tuple[str, ...]:
        return next((DOOMS[call.sent["step"]] for call in self.submits if call.sent["step"] in DOOMS), ())

    def withheld(self, record: Record) -> set[str]:
        return set(record.members(self.submits[0])) - {call.center for call in self.submits}

    def unsubmitted(self, record: Record) -> set[str]:
        """Centers that kept their submission back, or whose rival submissions met a fault and may have tied."""
        by_center = grouped(self.submits, lambda call: call.center)
        rivalries = {call.center: by_center[call.center] for call in self.submits if call.sent["draft"] == 1}
        end_s = self.start_s + record.run.deadline_s
        tied = {
            center
            for center, calls in rivalries.items()
            if record.faults_during(self.start_s, end_s) and not any(c.ok and c.end_s < end_s - 1 for c in calls)
        }
        return tied | self.withheld(record)


def lives(record: Record) -> dict[int, Life]:
    events = grouped(record.answered("event"), lambda call: call.snapshot)
    submits = grouped((call for call in record.calls if call.what == "submit"), lambda call: call.snapshot)
    return {key: Life(calls, events[key][0] if key in events else None) for key, calls in sorted(submits.items())}


def check_outcomes(record: Record) -> Iterator[Violation]:
    every = lives(record)
    starts_s = {key: life.start_s for key, life in every.items() if not life.withheld(record)}
    for snapshot, event in grouped(record.answered("event"), lambda call: call.snapshot).items():
        if snapshot not in every:
            yield Violation("named inputs", event[0].end_s, f"{event[0]} was never submitted")
    for snapshot, life in every.items():
        if life.outcome is None:
            if taken := next((call for call in life.submits if call.ok or call.status in (409, 410)), None):
                yield Violation("decided", taken.end_s, f"{taken} never got an outcome")
        elif not shows_published(life.outcome):
            overtaken = any(key > snapshot and start_s < life.outcome.end_s for key, start_s in starts_s.items())
            yield from _check_refusal(record, life, life.outcome, overtaken)
        elif life.doom:
            yield Violation("bad input", life.outcome.end_s, f"{life.outcome} should be {life.doom}")
        yield from _check_absence(record, snapshot, life)
        yield from _check_deadline(record, life)


def _check_refusal(record: Record, life: Life, outcome: Call, overtaken: bool) -> Iterator[Violation]:
    reason, missing = outcome.answer["reason"], set(outcome.answer["missing_areas"])
    faults = record.faults_during(life.start_s, outcome.end_s)
    may_miss = life.unsubmitted(record).union(*(fault.may_miss for fault in faults))
    took_s = outcome.end_s - life.start_s
    if reason in life.doom or (reason == "tie_disagreement" and any(fault.orphans_ties for fault in faults)):
        return
    if reason == "superseded":
        # Behind a stalled snapshot it would be the only sign of the stall.
        if not overtaken or (took_s > record.run.deadline_s and not may_miss):
            yield Violation("publishes", outcome.end_s, f"{outcome} after {took_s:.1f} s")
    elif reason not in ("unreachable", "late") or not may_miss or took_s < record.run.deadline_s:
        yield Violation("publishes", outcome.end_s, f"{outcome} after {took_s:.1f} s")
    elif not missing <= may_miss or (reason == "unreachable" and not missing):
        yield Violation("names the absent", outcome.end_s, f"{outcome} may name only {sorted(may_miss)}")
    elif reason == "unreachable" and not any(fault.may_miss for fault in faults):
        yield Violation("true reason", outcome.end_s, f"{outcome}, though every center was up")


def _known_to_a_quorum_s(known_s: dict[str, float]) -> float:
    by_center = defaultdict(list)
    for node, since_s in known_s.items():
        by_center[node.split("/")[0]].append(since_s)
    return median_high(map(median_high, by_center.values()))


def _outcome_due_s(record: Record, life: Life, start_s: float) -> float:
    """A restart begins a replica's deadline anew. That may delay a refusal only if no quorum is left without one."""
    allowed_s = record.run.deadline_s + DECISION_S
    known_s = dict.fromkeys(record.ending.nodes, start_s)
    decided_s = life.outcome.end_s if life.outcome else life.start_s
    for fault in record.faults_during(life.start_s, decided_s):
        if fault.start_s < _known_to_a_quorum_s(known_s) + allowed_s:
            for node, healthy_s in fault.restarts:
                if healthy_s < decided_s:
                    known_s[node] = max(known_s[node], healthy_s)
    return _known_to_a_quorum_s(known_s) + allowed_s


def _check_absence(record: Record, snapshot: int, life: Life) -> Iterator[Violation]:
    """A center that was away for a snapshot's whole life is named, and in time."""
    due_s = life.start_s + record.run.deadline_s + DECISION_S
    faults = record.faults_during(life.start_s, due_s)
    absent = life.withheld(record)
    for fault in faults:
        if fault.absent_s and fault.absent_s[0] < life.start_s and due_s < fault.absent_s[1]:
            absent |= set(fault.may_miss)
        elif fault.may_miss:
            return
    outcome = life.outcome
    due_s = _outcome_due_s(record, life, life.start_s) if absent else due_s
    if absent and not (outcome and outcome.end_s < due_s and absent <= set(outcome.answer["missing_areas"])):
        yield Violation("names the absent", due_s, f"snapshot {snapshot} lacked {sorted(absent)}, but got {outcome}")
    elif outcome and absent - life.withheld(record) and outcome.answer["reason"] != "unreachable":
        yield Violation("true reason", outcome.end_s, f"{outcome}, though {sorted(absent)} could not answer")


def _check_deadline(record: Record, life: Life) -> Iterator[Violation]:
    """While every center is there, no outcome comes long after the deadline, and so no solution does."""
    if life.outcome and (confirmed_s := [call.end_s for call in life.submits if call.ok]):
        due_s = _outcome_due_s(record, life, min(confirmed_s))
        if due_s < life.outcome.end_s and not any(each.may_miss for each in record.faults_during(life.start_s, due_s)):
            yield Violation("in time", due_s, f"{life.outcome} is {life.outcome.end_s - due_s:.1f} s too late")


def check_readable(record: Record) -> Iterator[Violation]:
    """A replica with a majority of its center gives `latest` and what it has shown, whatever happens elsewhere.

    If it has only told of a solution, a fault since the submission may have left it without, and then 503 is allowed.
    """
    every = lives(record)
    told: dict[tuple[str, int], float] = {}
    served: dict[tuple[str, int], float] = {}
    for call in record.calls:
        key = call.node, call.snapshot
        if shows_published(call):
            (served if call.what in SOLUTION_READS else told).setdefault(key, call.end_s)
        if call.status != 503 or call.what not in ("latest", "solution"):
            continue
        if call.what == "latest" or served.get(key, call.end_s) < call.start_s:
            since_s = call.start_s
        elif told.get(key, call.end_s) < call.start_s and call.snapshot in every:
            since_s = every[call.snapshot].start_s
        else:
            continue
        if not any(_may_silence(fault, call) for fault in record.faults_during(since_s, call.end_s)):
            yield Violation("stays readable", call.end_s, str(call))


def _may_silence(fault: Fault, call: Call) -> bool:
    if call.what == "latest" and fault.healed_s is not None and fault.healed_s < call.start_s:
        return False
    return call.center not in fault.still_serving and (call.center in fault.may_miss or call.node in fault.struck)


def check_recovery(record: Record) -> Iterator[Violation]:
    for fault in record.faults:
        for complaint in fault.complaints:
            yield Violation("recovers", fault.end_s, complaint)


def check_read_back(record: Record) -> Iterator[Violation]:
    """In the end every replica tells of the last snapshot as published, and serves whatever it is asked for."""
    end_s, last = record.calls[-1].end_s, record.ending.snapshot
    final = [call for call in record.calls if call.final and call.what != "trespass"]
    for calls in grouped(final, lambda call: (call.node, call.what, call.snapshot, str(call.sent))).values():
        call = calls[-1]
        retried = call.what == "latest" and any(
            each.node == call.node and each.what == "latest" and each.ok for each in final
        )
        if not (call.ok or retried):
            yield Violation("reads back", call.end_s, str(call))
    told = {(call.node, call.what) for call in final if call.snapshot == last and shows_published(call)}
    for node in record.ending.nodes:
        if not {(node, "event"), (node, "latest")} <= told:
            yield Violation("reads back", end_s, f"{node} did not tell of the last snapshot, {last}, as published")


CHECKS = (check_outcomes, check_readable, check_recovery, check_read_back)
