"""Ways of sorting a record's calls, which the rules share."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from datetime import datetime
from typing import Any, TypeVar

from history.record import Call, Record

SOLUTION_READS = ("latest", "solution", "contingencies", "page", "area", "last state")
Item = TypeVar("Item")
Key = TypeVar("Key", bound=Hashable)


def grouped(items: Iterable[Item], key: Callable[[Item], Key]) -> dict[Key, list[Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return dict(groups)


def distinct(calls: Iterable[Call]) -> list[Call]:
    """Of reads that ask the same of each snapshot, one for each answer."""
    return [group[0] for group in grouped(calls, lambda call: (call.snapshot, call.body)).values()]


def shows_published(call: Call) -> bool:
    return call.ok and (call.what in SOLUTION_READS or call.answer.get("state") == "published")


def is_sure_latest(call: Call) -> bool:
    return call.what == "latest" and call.ok and not call.answer.get("possibly_stale")


def last_solution(record: Record) -> int:
    """The last snapshot or, if a strained run's has diverged, the highest that any replica showed as published."""
    last = record.ending.snapshot
    reasons = {call.answer["reason"] for call in record.answered("event") if call.snapshot == last}
    if record.run.strained and reasons == {"diverged"}:
        return max((call.snapshot for call in record.calls if shows_published(call)), default=last)
    return last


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


def models(record: Record) -> dict[tuple[str, int, str], dict[str, Any]]:
    """How each was made, by center, layout and version."""
    return {
        (call.center, call.sent["layout"], call.answer["model_version"]): call.sent for call in record.answered("model")
    }


def named_members(record: Record) -> dict[int, list[str]]:
    """By snapshot, the centers whose whole network it was submitted for."""
    return {snapshot: record.members(calls[0]) for (_, snapshot), calls in submissions(record).items()}
