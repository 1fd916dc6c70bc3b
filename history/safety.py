"""What must hold in any record, whatever the faults."""

from __future__ import annotations

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator

from history.evidence import (
    SOLUTION_READS,
    grouped,
    is_sure_latest,
    named_members,
    shows_published,
    submissions,
    unix_s,
)
from history.record import Call, Record, Violation

CLOCK_TOLERANCE_S = 0.5
REFUSAL_OF_FLAW = {"read token": 403, "a neighbour's token": 401}
"""Any other gets 400."""
MEANT_TO_FAIL = ("flawed submit", "trespass")


def check_submissions(record: Record) -> Iterator[Violation]:
    published = {call.snapshot for call in record.answered("event") if shows_published(call)}
    for calls in submissions(record).values():
        confirmed = {call.sent["draft"]: call for call in calls if call.ok}
        if len(confirmed) > 1:
            yield Violation("one submission", calls[-1].end_s, " and ".join(map(str, confirmed.values())))
        beaten = [call for call in calls if call.status == 409]
        if calls[0].snapshot in published and {call.sent["draft"] for call in calls} == {
            call.sent["draft"] for call in beaten
        }:
            yield Violation("one submission", beaten[-1].end_s, f"{beaten[-1]} and all its rivals, but one was solved")
        for call in beaten:
            draft = call.sent["draft"]
            if draft in confirmed:
                yield Violation("one submission", call.end_s, f"the same content got {call} and {confirmed[draft]}")
            elif not any(rival.sent["draft"] != draft and rival.start_s < call.end_s for rival in calls):
                yield Violation("one submission", call.end_s, f"{call} had no rival")
    for calls in grouped(record.answered("model"), lambda call: call.center).values():
        pairs = {(call.sent["fingerprint"], call.answer["model_version"]) for call in calls}
        if not len(pairs) == len(dict(pairs)) == len({version for _, version in pairs}):
            yield Violation("named inputs", calls[-1].end_s, f"models and versions do not pair up: {sorted(pairs)}")


def check_flawed_submissions(record: Record) -> Iterator[Violation]:
    """One that was stored in spite of its answer would get the sound one after it refused as a conflict."""
    for call in (call for call in record.calls if call.what == "flawed submit"):
        is_refused = call.status in (0, 503, REFUSAL_OF_FLAW.get(call.sent["flaw"], 400))
        if not (is_refused or (call.status == 401 and _has_new_token(record, call))):
            yield Violation("bad input", call.end_s, f"{call.sent['flaw']}: {call}")


def check_majorities(record: Record) -> Iterator[Violation]:
    """A replica on its own is sure of no `latest`, and confirms nothing that no sibling was sent."""
    submitted = submissions(record)
    for fault in record.faults:
        start_s, end_s = fault.alone_s or (0, 0)
        for call in record.answered("latest", "submit") if fault.alone else []:
            if call.node in fault.alone and start_s < call.start_s and call.end_s < end_s:
                helped = call.what == "submit" and any(
                    other.start_s < (start_s if other.node in fault.alone else call.end_s)
                    for other in submitted[call.center, call.snapshot]
                )
                if not (helped or call.answer.get("possibly_stale")):
                    yield Violation("needs a majority", call.end_s, str(call))


def check_impostors(record: Record) -> Iterator[Violation]:
    for fault in record.faults:
        for intrusion in fault.intrusions:
            yield Violation("members only", fault.end_s, intrusion)


def check_one_outcome(record: Record) -> Iterator[Violation]:
    for calls in grouped(record.answered("state", "event", *SOLUTION_READS), lambda call: call.snapshot).values():
        published = next(filter(shows_published, calls), None)
        incomplete = next((call for call in calls if call.answer.get("state") == "incomplete"), None)
        if published and incomplete:
            yield Violation("one outcome", max(published.end_s, incomplete.end_s), f"{published} and {incomplete}")


def check_never_forgotten(record: Record) -> Iterator[Violation]:
    """A replica answers for all that it has shown, for its center's `latest`, and for what a sound sibling showed."""
    shown: dict[tuple[str, int], Call] = {}
    for call in filter(shows_published, record.calls):
        is_sound = not any(call.node in fault.struck for fault in record.faults_during(call.start_s, call.end_s))
        for scope in [call.node] + [call.center] * (is_sure_latest(call) or is_sound):
            shown.setdefault((scope, call.snapshot), call)
    members = named_members(record)
    for call in record.calls:
        is_gone = call.status == 404 or (call.status == 410 and call.center in members.get(call.snapshot, []))
        if is_gone or (call.what == "state" and call.answer.get("state") == "pending"):
            scopes = [call.node] + [call.center] * (call.what != "state")
            before = [shown[scope, call.snapshot] for scope in scopes if (scope, call.snapshot) in shown]
            if earlier := next((each for each in before if each.end_s < call.start_s), None):
                yield Violation("never forgotten", call.end_s, f"{earlier} and then {call}")


def check_latest(record: Record) -> Iterator[Violation]:
    """Only a read that began after another had ended is bound by it."""
    highs: dict[str, list[Call]] = defaultdict(list)
    for call in filter(shows_published, record.calls):
        for scope in [call.node] * (not call.answer.get("possibly_stale")) + [call.center] * is_sure_latest(call):
            if not highs[scope] or highs[scope][-1].snapshot < call.snapshot:
                highs[scope].append(call)
    for call in record.calls:
        if call.what == "latest" and call.answer.get("possibly_stale") and "allow_stale" not in call.sent:
            yield Violation("latest rises", call.end_s, f"{call} is stale, unasked")
        if is_sure_latest(call) or (call.what == "latest" and call.status == 404 and "allow_stale" not in call.sent):
            for high in (highs[call.center], highs[call.node]):
                count = bisect.bisect_left(high, call.start_s, key=lambda each: each.end_s)
                if count and high[count - 1].snapshot > call.snapshot:
                    yield Violation("latest rises", call.end_s, f"{high[count - 1]} and then {call}")
                    break


def _told_by(event: Call) -> object:
    """A record may span an upgrade, and 0.8.0's events lack a field that is false in every event."""
    return {"provisional": False} | event.answer | {"age_s": 0}


def check_events(record: Record) -> Iterator[Violation]:
    """All streams tell one story, without a gap or a repeat, in which the published IDs rise."""
    events = list(record.answered("event"))
    story = {event_id: calls[0] for event_id, calls in grouped(events, _event_id).items()}
    following = {
        after: _event_id(calls[0]) for after, calls in grouped(events, lambda call: call.sent["after"]).items()
    }
    # IDs are opaque, so the order is that in which they lead from 0 to each other.
    order, after = {}, "0"
    while after in following and following[after] not in order:
        after = following[after]
        order[after] = story[after]
    ordered = set(itertools.pairwise(["0", *order]))
    for call in events:
        if (call.sent["after"], _event_id(call)) not in ordered:
            yield Violation("events", call.end_s, f"{call} does not follow event {call.sent['after']}")
        if _told_by(call) != _told_by(story[_event_id(call)]):
            yield Violation("events", call.end_s, f"{story[_event_id(call)]} and {call}")
    for calls in grouped(story.values(), lambda call: call.snapshot).values():
        if len(calls) > 1:
            yield Violation("one outcome", calls[1].end_s, f"{calls[0]} and {calls[1]}")
    published = list(filter(shows_published, order.values()))
    for earlier, later in itertools.pairwise(published):
        if earlier.snapshot >= later.snapshot:
            yield Violation("events", later.end_s, f"{earlier} comes before {later}")


def _event_id(event: Call) -> str:
    return str(event.answer["id"])


def check_ages(record: Record) -> Iterator[Violation]:
    """They count from the oldest center's measurement."""
    measured_s: dict[int, float] = {}
    for (_, snapshot), calls in submissions(record).items():
        own_s = unix_s(calls[0].sent["measured_at"])
        measured_s[snapshot] = min(own_s, measured_s.get(snapshot, own_s))
    for call in filter(shows_published, record.calls):
        age_s = call.answer.get("age_s")
        if age_s is None or age_s < 0:
            yield Violation("age", call.end_s, f"{call} has no age")
        elif call.snapshot in measured_s and not _has_wrong_clock(record, call):
            read_s = measured_s[call.snapshot] + age_s
            outvoted = any(call.node in each.outvoted_clocks for each in record.faults_during(call.start_s, call.end_s))
            if read_s <= call.start_s - CLOCK_TOLERANCE_S or (
                not outvoted and read_s >= call.end_s + CLOCK_TOLERANCE_S
            ):
                yield Violation("age", call.end_s, f"{call} is {call.end_s - measured_s[call.snapshot]:.1f} s old")


def _has_wrong_clock(record: Record, call: Call) -> bool:
    return any(call.node in fault.wrong_clocks for fault in record.faults_during(call.start_s, call.end_s))


def _has_new_token(record: Record, call: Call) -> bool:
    return any(call.node in fault.new_tokens for fault in record.faults_during(call.start_s, call.end_s))


def _has_full_disk(record: Record, call: Call) -> bool:
    faults = record.faults_during(call.start_s, call.end_s)
    return any(node.startswith(f"{call.center}/") for fault in faults for node in fault.full_disks)


def check_errors(record: Record) -> Iterator[Violation]:
    """These requests are well formed, and name only models that their center has confirmed. No run lasts a day."""
    members = named_members(record)
    first_reads = {call.center: call for call in reversed(record.calls) if is_sure_latest(call)}
    for call in record.calls:
        is_newcomer = call.center not in record.layouts[0].centers
        if call.status == 410 and call.what in SOLUTION_READS and is_newcomer:
            if call.what == "latest":
                is_fair = call.start_s < first_reads.get(call.center, call).end_s or "allow_stale" in call.sent
            else:
                is_fair = call.center not in members.get(call.snapshot, [call.center])
        else:
            is_fair = call.ok or call.what in MEANT_TO_FAIL or call.status in (0, 503) or _is_fair(record, call)
        if not is_fair:
            yield Violation("no false error", call.end_s, str(call))


def _is_fair(record: Record, error: Call) -> bool:
    is_write = error.what in ("submit", "model")
    if error.status == 400:
        return "future" in error.answer["message"] and _has_wrong_clock(record, error)
    if error.status == 401:
        return _has_new_token(record, error)
    if error.status == 507:
        return is_write and _has_full_disk(record, error)
    return (error.status == 409 and error.what == "submit") or (error.status == 404 and not is_write)


CHECKS = (
    check_submissions,
    check_flawed_submissions,
    check_majorities,
    check_impostors,
    check_one_outcome,
    check_never_forgotten,
    check_latest,
    check_events,
    check_ages,
    check_errors,
)
