"""What the short answers must say: a snapshot's state, a replica's status, and errors."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

from history.evidence import grouped, last_solution
from history.liveness import Life, lives
from history.record import Call, Record, Violation

ERROR_WORDS = {
    400: "bad_input",
    401: "unauthorized",
    403: "forbidden",
    404: "not_found",
    409: "conflict",
    410: "expired",
    500: "broken",
    503: "unavailable",
    507: "disk_full",
}
REASONS = ("unreachable", "late", "diverged", "shortfall", "tie_disagreement", "measurements_apart", "superseded")
OUTCOME = ("snapshot", "state", "reason", "missing_areas", "suspect_areas", "unfinished", "disputed_ties", "combiner")
TIMER_TOLERANCE_S = 0.05


def _outcome(state: dict[str, Any]) -> list[Any]:
    return [state.get(name) for name in OUTCOME]


def check_states(record: Record) -> Iterator[Violation]:
    every = lives(record)
    yield from _check_decided(record, every)
    yield from _check_undecided(record, every)


def _check_decided(record: Record, every: dict[int, Life]) -> Iterator[Violation]:
    """A center that is out of touch may refuse by itself, and gives its own account until it hears the ledger's."""
    told = grouped(record.answered("event"), lambda call: (call.node, call.snapshot))
    for call in record.answered("state", "event"):
        state, life = call.answer["state"], every.get(call.snapshot)
        if call.answer["reason"] not in (REASONS if state == "incomplete" else (None,)):
            yield Violation("true reason", call.end_s, str(call))
        if state == "pending" or not (life and life.outcome) or _outcome(call.answer) == _outcome(life.outcome.answer):
            continue
        has_heard = any(event.end_s < call.start_s for event in told.get((call.node, call.snapshot), []))
        is_in_touch = not any(fault.may_miss for fault in record.faults_during(life.start_s, call.end_s))
        if state == "published" or has_heard or is_in_touch:
            yield Violation("one outcome", call.end_s, f"{life.outcome} and {call}")


def _check_undecided(record: Record, every: dict[int, Life]) -> Iterator[Violation]:
    refused_alone = grouped(
        (call for call in record.answered("state") if call.answer["state"] == "incomplete" and call.answer["overdue"]),
        lambda call: (call.center, call.snapshot),
    )
    for call in (call for call in record.calls if call.what == "state"):
        is_pending = call.answer.get("state") == "pending"
        held_s = call.end_s - call.start_s + TIMER_TOLERANCE_S
        if (is_pending or call.status == 404) and held_s < call.sent.get("wait", 0):
            yield Violation("pending", call.end_s, f"{call} did not wait")
        shown = [each for each in refused_alone.get((call.center, call.snapshot), []) if each.end_s < call.start_s]
        if shown and (is_pending or call.status == 404):
            yield Violation("pending", call.end_s, f"{shown[0]} and then {call}")
        if is_pending:
            submits = every[call.snapshot].submits if call.snapshot in every else []
            yield from _check_pending(record, call, [each for each in submits if each.start_s < call.end_s])


def _check_pending(record: Record, call: Call, submits: list[Call]) -> Iterator[Violation]:
    if not submits:
        yield Violation("pending", call.end_s, f"{call}, though nobody had submitted it")
        return
    if awaited := {*record.members(submits[0])} - {each.center for each in submits} - {*call.answer["missing_areas"]}:
        yield Violation("pending", call.end_s, f"{call} does not wait for {sorted(awaited)}")
    age_s = call.end_s - min(each.start_s for each in submits)
    if call.answer["overdue"] and age_s + TIMER_TOLERANCE_S < record.run.deadline_s:
        yield Violation("pending", call.end_s, f"{call} is overdue after {age_s:.1f} s")


def check_statuses(record: Record) -> Iterator[Violation]:
    """They are read in the end, once the replica has told of the last snapshot. A mistyped ID may be decided later."""
    outcomes = {call.snapshot: _outcome(call.answer) for call in record.answered("event")}
    last, latest = outcomes.get(record.ending.snapshot), outcomes.get(last_solution(record))
    for call in record.answered("status"):
        recent = [_outcome(state) for state in call.answer["recent"]]
        is_true = all(outcomes.get(outcome[0], outcome) == outcome for outcome in recent)
        if not (is_true and last in recent and _outcome(call.answer["latest"]) == latest):
            yield Violation("one outcome", call.end_s, f"{call.node}'s status differs from the events: {recent}")


def check_error_forms(record: Record) -> Iterator[Violation]:
    for call in (call for call in record.calls if call.status in ERROR_WORDS):
        if call.answer.get("error") != ERROR_WORDS[call.status] or not call.answer.get("message"):
            yield Violation("no false error", call.end_s, f"{call} does not name its cause")


CHECKS = (check_states, check_statuses, check_error_forms)
