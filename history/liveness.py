"""What must happen, given the faults in the record. The outcome of a snapshot is the one in the event stream."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass

from history.faults import DECISION_S
from history.record import Call, Record, Violation
from history.safety import grouped, shows_published


@dataclass
class Life:
    """One snapshot."""

    submits: list[Call]
    outcome: Call | None

    @property
    def start_s(self) -> float:
        return min(call.start_s for call in self.submits)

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
        return tied | (record.run.replicas.keys() - by_center.keys())


def lives(record: Record) -> dict[int, Life]:
    events = grouped(record.answered("event"), lambda call: call.snapshot)
    submits = grouped((call for call in record.calls if call.what == "submit"), lambda call: call.snapshot)
    return {key: Life(calls, events[key][0] if key in events else None) for key, calls in sorted(submits.items())}


def check_outcomes(record: Record) -> Iterator[Violation]:
    every = lives(record)
    for snapshot, life in every.items():
        if life.outcome is None:
            if confirmed := next((call for call in life.submits if call.ok), None):
                yield Violation("decided", confirmed.end_s, f"{confirmed} never got an outcome")
        elif not shows_published(life.outcome):
            overtaken = any(key > snapshot and other.start_s < life.outcome.end_s for key, other in every.items())
            yield from _check_refusal(record, life, life.outcome, overtaken)
        yield from _check_absence(record, snapshot, life)


def _check_refusal(record: Record, life: Life, outcome: Call, overtaken: bool) -> Iterator[Violation]:
    reason, missing = outcome.answer["reason"], set(outcome.answer["missing_areas"])
    faults = record.faults_during(life.start_s, outcome.end_s)
    may_miss = life.unsubmitted(record).union(*(fault.may_miss for fault in faults))
    took_s = outcome.end_s - life.start_s
    if reason == "superseded":
        # Behind a stalled snapshot it would be the only sign of the stall.
        if not overtaken or (took_s > record.run.deadline_s and not may_miss):
            yield Violation("publishes", outcome.end_s, f"{outcome} after {took_s:.1f} s")
    elif reason not in ("unreachable", "late") or not may_miss or took_s < record.run.deadline_s:
        yield Violation("publishes", outcome.end_s, f"{outcome} after {took_s:.1f} s")
    elif not missing <= may_miss or (reason == "unreachable" and not missing):
        yield Violation("names the absent", outcome.end_s, f"{outcome} may name only {sorted(may_miss)}")


def _check_absence(record: Record, snapshot: int, life: Life) -> Iterator[Violation]:
    """A center that was away for a snapshot's whole life is named, and in time."""
    due_s = life.start_s + record.run.deadline_s + DECISION_S
    faults = record.faults_during(life.start_s, due_s)
    absent = record.run.replicas.keys() - {call.center for call in life.submits}
    for fault in faults:
        if fault.absent_s and fault.absent_s[0] < life.start_s and due_s < fault.absent_s[1]:
            absent |= set(fault.may_miss)
        elif fault.may_miss:
            return
    outcome = life.outcome
    if absent and not (outcome and outcome.end_s < due_s and absent <= set(outcome.answer["missing_areas"])):
        yield Violation("names the absent", due_s, f"snapshot {snapshot} lacked {sorted(absent)}, but got {outcome}")


def check_readable(record: Record) -> Iterator[Violation]:
    """A replica whose center no fault touches gives `latest`, whatever happens to the other centers."""
    for call in record.calls:
        if call.what == "latest" and call.status == 503:
            faults = record.faults_during(call.start_s, call.end_s)
            if not any(call.center in {*each.may_miss, *(n.split("/")[0] for n in each.struck)} for each in faults):
                yield Violation("stays readable", call.end_s, str(call))


def check_recovery(record: Record) -> Iterator[Violation]:
    for fault in record.faults:
        for complaint in fault.complaints:
            yield Violation("recovers", fault.end_s, complaint)


def check_read_back(record: Record) -> Iterator[Violation]:
    """In the end every replica tells of the last snapshot as published, and serves whatever it is asked for."""
    end_s, last = record.calls[-1].end_s, max(lives(record), default=0)
    final = [call for call in record.calls if call.final]
    for calls in grouped(final, lambda call: (call.node, call.what, call.snapshot, str(call.sent))).values():
        call = calls[-1]
        retried = call.what == "latest" and any(
            each.node == call.node and each.what == "latest" and each.ok for each in final
        )
        if not (call.ok or retried or (call.status == 410 and "contingency" in call.sent)):
            yield Violation("reads back", call.end_s, str(call))
    told = {(call.node, call.what) for call in final if call.snapshot == last and shows_published(call)}
    for center, count in record.run.replicas.items():
        for node in (f"{center}/{replica}" for replica in range(count)):
            if not {(node, "event"), (node, "latest")} <= told:
                yield Violation("reads back", end_s, f"{node} did not tell of the last snapshot, {last}, as published")


CHECKS = (check_outcomes, check_readable, check_recovery, check_read_back)
