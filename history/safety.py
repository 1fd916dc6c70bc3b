"""What must hold in any record, whatever the faults."""

from __future__ import annotations

import bisect
import itertools
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from datetime import datetime
from typing import Any, TypeVar

from history.record import Call, Record, Violation

PROMISED_MISMATCH_PU = 1e-3
CLOCK_TOLERANCE_S = 0.5
SOLUTION_READS = ("latest", "solution", "contingencies", "area")
Key = TypeVar("Key", bound=Hashable)


def grouped(calls: Iterable[Call], key: Callable[[Call], Key]) -> dict[Key, list[Call]]:
    groups = defaultdict(list)
    for call in calls:
        groups[key(call)].append(call)
    return dict(groups)


def distinct(calls: Iterable[Call]) -> list[Call]:
    """Of reads that ask the same of each snapshot, one for each answer."""
    return [group[0] for group in grouped(calls, lambda call: (call.snapshot, call.body)).values()]


def shows_published(call: Call) -> bool:
    return call.ok and (call.what in SOLUTION_READS or call.answer.get("state") == "published")


def is_sure_latest(call: Call) -> bool:
    return call.what == "latest" and call.ok and not call.answer.get("possibly_stale")


def submissions(record: Record) -> dict[tuple[str, int], list[Call]]:
    return grouped((call for call in record.calls if call.what == "submit"), lambda call: (call.center, call.snapshot))


def unix_s(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def named_drafts(calls: list[Call], area: Any, read: Call) -> list[Call]:
    """One of the submissions in `calls` for each content that a solution's entry for this area can stand for."""
    confirmed = {call.sent["draft"] for call in calls if call.ok}
    refused = {call.sent["draft"] for call in calls if call.status == 409}
    named = {
        call.sent["draft"]: call
        for call in calls
        if call.start_s < read.end_s
        and call.sent["model_version"] == area["model_version"]
        and unix_s(call.sent["measured_at"]) == unix_s(area["measured_at"])
        and ("partial" in call.sent) == area["partial"]
    }
    return [call for draft, call in named.items() if (draft in confirmed if confirmed else draft not in refused)]


def check_submissions(record: Record) -> Iterator[Violation]:
    for calls in submissions(record).values():
        confirmed = {call.sent["draft"]: call for call in calls if call.ok}
        if len(confirmed) > 1:
            yield Violation("one submission", calls[-1].end_s, " and ".join(map(str, confirmed.values())))
        for call in (call for call in calls if call.status == 409):
            draft = call.sent["draft"]
            if draft in confirmed:
                yield Violation("one submission", call.end_s, f"the same content got {call} and {confirmed[draft]}")
            elif not any(rival.sent["draft"] != draft and rival.start_s < call.end_s for rival in calls):
                yield Violation("one submission", call.end_s, f"{call} had no rival")
    for calls in grouped(record.answered("model"), lambda call: call.center).values():
        pairs = {(call.sent["impedance_scale"], call.answer["model_version"]) for call in calls}
        if not len(pairs) == len(dict(pairs)) == len({version for _, version in pairs}):
            yield Violation("named inputs", calls[-1].end_s, f"models and versions do not pair up: {sorted(pairs)}")


def check_solutions(record: Record) -> Iterator[Violation]:
    submitted = submissions(record)
    for snapshot, reads in grouped(distinct(record.answered("latest", "solution")), lambda call: call.snapshot).items():
        read, solution = reads[0], record.body(reads[0].body)["solution"]
        for other in reads[1:]:
            if record.body(other.body)["solution"] != solution:
                yield Violation("identical", other.end_s, f"{read} and {other}")
        centers = sorted(area["center"] for area in solution["areas"])
        if solution["snapshot"] != snapshot or centers != sorted(record.run.replicas):
            yield Violation("named inputs", read.end_s, f"{read} names snapshot {solution['snapshot']} of {centers}")
        for area in solution["areas"]:
            if not named_drafts(submitted.get((area["center"], snapshot), []), area, read):
                yield Violation("named inputs", read.end_s, f"{read} names {area}, which is not what was submitted")
        yield from _check_mismatches(
            read, [solution["max_tie_mismatch_pu"], *(t["mismatch_pu"] for t in solution["ties"])]
        )


def check_contingencies(record: Record) -> Iterator[Violation]:
    first_keys = None
    for reads in grouped(distinct(record.answered("contingencies")), lambda call: call.snapshot).values():
        read, outages = reads[0], record.body(reads[0].body)["contingencies"]
        for other in reads[1:]:
            if record.body(other.body)["contingencies"] != outages:
                yield Violation("identical", other.end_s, f"{read} and {other}")
        keys = sorted(outage["key"] for outage in outages)
        first_keys = first_keys or keys
        if keys != first_keys:
            yield Violation("identical", read.end_s, f"{read} has other keys than the first solution")
        yield from _check_mismatches(
            read, [each["max_tie_mismatch_pu"] for each in outages if each["status"] == "solved"]
        )


def _check_mismatches(read: Call, mismatches_pu: list[float | None]) -> Iterator[Violation]:
    if wrong := [each for each in mismatches_pu if each is None or not each < PROMISED_MISMATCH_PU]:
        yield Violation("mismatch", read.end_s, f"{read} has tie mismatches of {wrong[:3]} pu")


def check_one_outcome(record: Record) -> Iterator[Violation]:
    for calls in grouped(record.answered("state", "event", *SOLUTION_READS), lambda call: call.snapshot).values():
        published = next(filter(shows_published, calls), None)
        incomplete = next((call for call in calls if call.answer.get("state") == "incomplete"), None)
        if published and incomplete:
            yield Violation("one outcome", max(published.end_s, incomplete.end_s), f"{published} and {incomplete}")


def check_never_forgotten(record: Record) -> Iterator[Violation]:
    """A replica answers for all that it has shown, and for what its center has given as `latest`."""
    shown: dict[tuple[str, int], Call] = {}
    for call in filter(shows_published, record.calls):
        for scope in [call.node] + [call.center] * is_sure_latest(call):
            shown.setdefault((scope, call.snapshot), call)
    for call in record.calls:
        gone = call.status == 404 or (call.status == 410 and "contingency" not in call.sent)
        if gone or (call.what == "state" and call.answer.get("state") == "pending"):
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


def check_events(record: Record) -> Iterator[Violation]:
    """All streams tell one story, without a gap or a repeat, in which the published IDs rise."""
    story = {position: calls[0] for position, calls in sorted(grouped(record.answered("event"), _position).items())}
    following = dict(itertools.pairwise([0, *story]))
    for call in record.answered("event"):
        if following.get(call.sent["after"]) != _position(call):
            yield Violation("events", call.end_s, f"{call} does not follow event {call.sent['after']}")
        if call.answer | {"age_s": 0} != story[_position(call)].answer | {"age_s": 0}:
            yield Violation("events", call.end_s, f"{story[_position(call)]} and {call}")
    for calls in grouped(story.values(), lambda call: call.snapshot).values():
        if len(calls) > 1:
            yield Violation("one outcome", calls[1].end_s, f"{calls[0]} and {calls[1]}")
    published = list(filter(shows_published, story.values()))
    for earlier, later in itertools.pairwise(published):
        if earlier.snapshot >= later.snapshot:
            yield Violation("events", later.end_s, f"{earlier} comes before {later}")


def _position(event: Call) -> int:
    return int(event.answer["id"])


def check_ages(record: Record) -> Iterator[Violation]:
    """The workload gives one measurement time to all centers."""
    measured_s = {
        snapshot: unix_s(calls[0].sent["measured_at"]) for (_, snapshot), calls in submissions(record).items()
    }
    for call in filter(shows_published, record.calls):
        age_s = call.answer.get("age_s")
        if age_s is None or age_s < 0:
            yield Violation("age", call.end_s, f"{call} has no age")
        elif call.snapshot in measured_s and not _has_wrong_clock(record, call):
            read_s = measured_s[call.snapshot] + age_s
            if not call.start_s - CLOCK_TOLERANCE_S < read_s < call.end_s + CLOCK_TOLERANCE_S:
                yield Violation("age", call.end_s, f"{call} is {call.end_s - measured_s[call.snapshot]:.1f} s old")


def _has_wrong_clock(record: Record, call: Call) -> bool:
    return any(call.node in fault.wrong_clocks for fault in record.faults_during(call.start_s, call.end_s))


def check_errors(record: Record) -> Iterator[Violation]:
    """Every request of the workload is well formed, and names only models that its center has confirmed."""
    for call in record.calls:
        allowed = {"submit": (409, 410, 507), "model": (507,), "area": (404, 410)}.get(call.what, (404,))
        in_future = call.status == 400 and "future" in call.answer["message"] and _has_wrong_clock(record, call)
        if not (call.ok or call.status in (0, 503, *allowed) or in_future):
            yield Violation("no false error", call.end_s, str(call))


CHECKS = (
    check_submissions,
    check_solutions,
    check_contingencies,
    check_one_outcome,
    check_never_forgotten,
    check_latest,
    check_events,
    check_ages,
    check_errors,
)
