"""What a replica says of itself must be true, and no wait of its may end in a guess."""

from __future__ import annotations

from collections.abc import Iterator

from history.evidence import grouped, submissions
from history.parted import ALONE_ANSWER_S
from history.record import Call, Fault, Record, Violation

NAMING_S = 8
"""How long a start may take to find out who is silent."""


def _within(calls: list[Call], nodes: list[str], start_s: float, end_s: float) -> Iterator[Call]:
    return (call for call in calls if call.node in nodes and start_s < call.start_s and call.end_s < end_s)


def check_health(record: Record) -> Iterator[Violation]:
    """200 needs a majority of the center, and 503 a fault that struck the replica or may have stopped its center."""
    probes = [call for call in record.calls if call.what == "health"]
    for fault in record.faults:
        start_s, end_s = fault.alone_s or (0, 0)
        for call in _within(probes, fault.alone, start_s + ALONE_ANSWER_S, end_s):
            if call.ok:
                yield Violation("true health", call.end_s, f"{call}, though it has no majority")
    for call in (call for call in probes if call.status == 503):
        faults = record.faults_during(call.start_s, call.end_s)
        if not any(call.node in fault.struck or fault.may_miss for fault in faults):
            yield Violation("true health", call.end_s, f"{call}, though nothing ails it")
    for call in record.answered("status"):
        if not call.answer["healthy"] or call.answer.get("awaiting"):
            yield Violation("true health", call.end_s, f"{call} in the end, awaiting {call.answer.get('awaiting')}")


def check_one_history(record: Record) -> Iterator[Violation]:
    """No fault goes beyond P6, so no replica has another history to find, but for a stray disk's own."""
    for call in record.calls:
        if call.answer.get("other_histories") or "different history" in call.answer.get("message", ""):
            if any(call.node in fault.strays for fault in record.faults_during(call.start_s, call.end_s)):
                continue
            yield Violation("one history", call.end_s, str(call))


def check_catching_up(record: Record) -> Iterator[Violation]:
    for fault in (fault for fault in record.faults if fault.forgetful):
        for center, nodes in grouped(fault.forgetful, lambda node: node.split("/")[0]).items():
            yield from _check_forgetful(record, fault, center, nodes)


def _check_forgetful(record: Record, fault: Fault, center: str, nodes: list[str]) -> Iterator[Violation]:
    """Only silent replicas hold a confirmed submission, so these cannot have caught up, and say whom they await."""
    (copied_s, lost_s), (start_s, end_s) = fault.forgotten_s or (0, 0), fault.silent_s or (0, 0)
    own = [calls for (name, _), calls in submissions(record).items() if name == center]
    since_copy = (calls for calls in own if all(copied_s < call.start_s for call in calls))
    forgotten = next((call for calls in since_copy for call in calls if call.ok and call.end_s < lost_s), None)
    if not forgotten:
        return
    silent = {node for node in fault.silent if node.startswith(f"{center}/")}
    for call in _within(record.calls, nodes, start_s, end_s):
        if call.ok and call.what in ("health", "submit", "model"):
            yield Violation("catches up", call.end_s, f"{call}, though only {sorted(silent)} hold {forgotten}")
        awaited = set(call.answer.get("awaiting", []))
        is_due = call.what == "health" and call.status == 503 and start_s + NAMING_S < call.start_s
        if is_due and not silent <= awaited <= set(fault.silent):
            yield Violation("true health", call.end_s, f"{call} awaits {awaited}, but {fault.silent} are silent")


def check_models_kept(record: Record) -> Iterator[Violation]:
    confirmed = grouped(record.answered("model"), lambda call: call.center)
    for call in record.answered("status"):
        versions = {each.answer["model_version"] for each in confirmed.get(call.center, [])}
        if lost := versions - set(call.answer["model_versions"] or []):
            yield Violation("never forgotten", call.end_s, f"{call.node} lacks the confirmed models {sorted(lost)}")


CHECKS = (check_health, check_one_history, check_catching_up, check_models_kept)
