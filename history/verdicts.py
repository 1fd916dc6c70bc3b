"""Whom a refusal suspects, and what is said of the outages that have no solution."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from typing import Any

from history.evidence import distinct, grouped, submissions
from history.liveness import DOOMS, lives
from history.record import Call, Record, Violation

VERDICTS = ("collapse", "shortfall", "undetermined")
MARGIN_GOOD_TO = 0.05
REASONS_WITH_SUSPECTS = ("diverged", "shortfall", "tie_disagreement", "measurements_apart")


def _buses(record: Record) -> dict[str, set[int]]:
    """Each center's own under any layout, which `own area only` compares with the study."""
    layouts = {key: calls[0].sent["layout"] for key, calls in submissions(record).items()}
    reads = {(call.center, layouts.get((call.center, call.snapshot))): call for call in record.answered("area")}
    by_center = grouped(reads.values(), lambda call: call.center)
    return {
        center: {bus["bus"] for call in calls for bus in record.body(call.body)["buses"]}
        for center, calls in by_center.items()
    }


def check_suspects(record: Record) -> Iterator[Violation]:
    every, buses = lives(record), _buses(record)
    for call in record.answered("state", "event"):
        reason, suspects = call.answer["reason"], call.answer.get("suspect_areas", [])
        life = every.get(call.snapshot)
        if life and reason in life.doom:
            culprits = sorted({each.center for each in life.submits if each.sent["step"] in DOOMS})
            if suspects != culprits and not (record.run.strained and {*culprits} < {*suspects}):
                yield Violation("true suspect", call.end_s, f"{call} suspects {suspects}, not {culprits}")
        elif suspects and reason not in REASONS_WITH_SUSPECTS:
            yield Violation("true suspect", call.end_s, f"{call} suspects {suspects}")
        if hint := call.answer.get("where_to_look"):
            strays = set(hint["buses"]) - buses.get(call.center, set(hint["buses"]))
            if strays or call.what == "event" or call.center not in (suspects or [call.center]):
                yield Violation("own area only", call.end_s, f"{call} says where to look: {hint}")


def check_verdicts(record: Record) -> Iterator[Violation]:
    """The solution's counts, and each center's own list, say what the public list says."""
    lists = {call.snapshot: call for call in record.answered("contingencies")}
    solutions = {call.snapshot: call for call in record.answered("latest", "solution")}
    areas = grouped(distinct(record.answered("area")), lambda call: call.snapshot)
    last_states = grouped(record.answered("last state"), lambda call: call.snapshot)
    for snapshot, read in lists.items():
        unsolved = {e["key"]: e for e in record.body(read.body)["contingencies"] if e["status"] != "solved"}
        if snapshot in solutions:
            yield from _check_counts(solutions[snapshot], record.body(solutions[snapshot].body)["solution"], unsolved)
        for call in (call for call in areas.get(snapshot, []) if "contingency" not in call.sent):
            yield from _check_own_list(call, record.body(call.body), unsolved)
        for key, calls in grouped(last_states.get(snapshot, []), lambda call: call.sent["contingency"]).items():
            shares = {record.body(call.body)["share"] for call in calls}
            if len(shares) > 1 or not all(share is not None and 0 <= share < 1 for share in shares):
                yield Violation("verdicts", calls[-1].end_s, f"the last states of {unsolved.get(key)} have {shares}")
            elif (margin := unsolved.get(key, {}).get("margin")) is not None and max(shares) > margin + MARGIN_GOOD_TO:
                yield Violation("verdicts", calls[-1].end_s, f"a state holds at {shares}, past {unsolved[key]}")


def _check_counts(read: Call, solution: Any, unsolved: dict[str, Any]) -> Iterator[Violation]:
    counts = Counter(each["reason"] for each in unsolved.values())
    margin = min((each["margin"] for each in unsolved.values() if each.get("margin") is not None), default=None)
    said = Counter({verdict: solution["contingencies"].get(verdict, 0) for verdict in VERDICTS})
    if counts != said or margin != solution.get("smallest_margin"):
        yield Violation("verdicts", read.end_s, f"{read} does not count {dict(counts)}, with a margin of {margin}")


def _check_own_list(read: Call, area: Any, unsolved: dict[str, Any]) -> Iterator[Violation]:
    margins = [entry["margin"] for entry in area["no_solution"] if entry.get("margin") is not None]
    if margins != sorted(margins):
        yield Violation("verdicts", read.end_s, f"{read} does not give the smallest margin first")
    own = {bus["bus"] for bus in area["buses"]}
    for entry in area["no_solution"]:
        public = unsolved.get(entry["contingency"], {})
        if any(entry.get(name) != public.get(name) for name in ("reason", "margin")):
            yield Violation("verdicts", read.end_s, f"{read} has {entry}, and the public list {public}")
        if strays := {each["bus"] for each in entry.get("gave_way") or []} - own:
            yield Violation("own area only", read.end_s, f"{read} says that the buses {sorted(strays)} gave way")


CHECKS = (check_suspects, check_verdicts)
