"""What must happen, given the faults in the record. The outcome of a snapshot is the one in the event stream."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass

from history.evidence import SOLUTION_READS, grouped, last_solution, shows_published
from history.record import DECISION_S, Call, Fault, Record, Violation

DOOMS = {"measured apart": ("measurements_apart",), "overloaded": ("shortfall", "diverged")}
"""Steps of the workload that must be refused, with the reasons that fit."""
LATE_INPUT_S = 1
"""For a timer on a busy machine."""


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
            if taken := next((call for call in life.submits if call.ok or call.status == 409), None):
                yield Violation("decided", taken.end_s, f"{taken} never got an outcome")
        elif not shows_published(life.outcome):
            overtaken = any(key > snapshot and start_s < life.outcome.end_s for key, start_s in starts_s.items())
            yield from _check_refusal(record, life, life.outcome, overtaken)
        elif life.doom:
            yield Violation("bad input", life.outcome.end_s, f"{life.outcome} should be {life.doom}")
        else:
            yield from _check_timely_inputs(record, life, life.outcome)
        yield from _check_absence(record, snapshot, life)
        yield from _check_deadline(record, life)


def _check_timely_inputs(record: Record, life: Life, outcome: Call) -> Iterator[Violation]:
    """A vote cast in time may publish late. But none was, if a submission reached its center after the deadline."""
    due_s = min((call.end_s for call in life.submits if call.ok), default=outcome.end_s) + record.run.deadline_s
    sent = (call for call in life.submits if "ConnectionRefusedError" not in call.answer.get("message", ""))
    for center, calls in grouped(sent, lambda call: call.center).items():
        if (late_s := min(call.start_s for call in calls) - due_s) > LATE_INPUT_S:
            yield Violation("in time", outcome.end_s, f"{outcome}, though {center} submitted {late_s:.1f} s too late")


def _check_refusal(record: Record, life: Life, outcome: Call, overtaken: bool) -> Iterator[Violation]:
    reason, missing = outcome.answer["reason"], set(outcome.answer["missing_areas"])
    during = record.faults_during(life.start_s, outcome.end_s)
    faults = [fault for fault in during if fault.bridged_s is None or life.start_s < fault.bridged_s]
    may_miss = life.unsubmitted(record).union(*(fault.may_miss for fault in faults))
    took_s, due_s = outcome.end_s - life.start_s, life.start_s + record.run.deadline_s
    pauses = (pause for fault in faults for pause in fault.paused_centers)
    paused = {center for center, start_s, end_s in pauses if due_s < end_s and start_s < outcome.end_s}
    if reason in life.doom or (reason == "tie_disagreement" and any(fault.orphans_ties for fault in faults)):
        return
    if reason == "diverged" and record.run.strained:
        return
    if reason == "superseded":
        # Behind a stalled snapshot it would be the only sign of the stall.
        if not overtaken or (took_s > record.run.deadline_s and not may_miss):
            yield Violation("publishes", outcome.end_s, f"{outcome} after {took_s:.1f} s")
        if missing:
            yield Violation("names the absent", outcome.end_s, f"{outcome} blames centers that still had time")
    elif reason not in ("unreachable", "late") or not may_miss or took_s < record.run.deadline_s:
        yield Violation("publishes", outcome.end_s, f"{outcome} after {took_s:.1f} s")
    elif not missing <= may_miss | paused or (reason == "unreachable" and not missing):
        yield Violation("names the absent", outcome.end_s, f"{outcome} may name only {sorted(may_miss | paused)}")
    elif reason == "unreachable" and not (missing & paused or any(fault.may_miss for fault in faults)):
        yield Violation("true reason", outcome.end_s, f"{outcome}, though every center was up")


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
    if absent.issuperset(call.center for call in life.submits):  # Nobody else has heard of it.
        return
    outcome = life.outcome
    if outcome and outcome.end_s < due_s and outcome.answer["reason"] == "superseded":
        return
    if absent and not (outcome and outcome.end_s < due_s and absent <= set(outcome.answer["missing_areas"])):
        yield Violation("names the absent", due_s, f"snapshot {snapshot} lacked {sorted(absent)}, but got {outcome}")
    elif outcome and absent - life.withheld(record) and outcome.answer["reason"] != "unreachable":
        yield Violation("true reason", outcome.end_s, f"{outcome}, though {sorted(absent)} could not answer")


def _check_deadline(record: Record, life: Life) -> Iterator[Violation]:
    """While every center is there, no outcome comes long after the deadline, and so no solution does."""
    if life.outcome and (confirmed_s := [call.end_s for call in life.submits if call.ok]):
        due_s = min(confirmed_s) + record.run.deadline_s + DECISION_S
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
    if any(
        node == call.node and start_s < call.start_s and call.end_s < end_s for node, start_s, end_s in fault.serving_s
    ):
        return False
    if call.what == "latest" and fault.healed_s is not None and fault.healed_s < call.start_s:
        return False
    return call.center not in fault.still_serving and (call.center in fault.may_miss or call.node in fault.struck)


def check_recovery(record: Record) -> Iterator[Violation]:
    for fault in record.faults:
        for complaint in fault.complaints:
            yield Violation("recovers", fault.end_s, complaint)
        for complaint in fault.unread:
            yield Violation("reads back", fault.end_s, complaint)


def check_read_back(record: Record) -> Iterator[Violation]:
    """In the end every replica tells of the last snapshot and solution, and serves whatever it is asked for."""
    end_s, last = record.calls[-1].end_s, last_solution(record)
    final = [call for call in record.calls if call.final and call.what != "trespass"]
    for calls in grouped(final, lambda call: (call.node, call.what, call.snapshot, str(call.sent))).values():
        call = calls[-1]
        retried = call.what == "latest" and any(
            each.node == call.node and each.what == "latest" and each.ok for each in final
        )
        if not (call.ok or retried):
            yield Violation("reads back", call.end_s, str(call))
    told = {(call.node, call.what) for call in final if call.snapshot == last and shows_published(call)}
    ended = {call.node for call in final if call.what == "event" and call.snapshot == record.ending.snapshot}
    for node in record.ending.nodes:
        if not {(node, "event"), (node, "latest")} <= told:
            yield Violation("reads back", end_s, f"{node} did not tell of the last solution, {last}, as published")
        if node not in ended:
            yield Violation("reads back", end_s, f"{node} did not tell of the last snapshot")


CHECKS = (check_outcomes, check_readable, check_recovery, check_read_back)
