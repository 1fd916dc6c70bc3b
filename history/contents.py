"""What every solution must say, short of the equations."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from history.evidence import SOLUTION_READS, distinct, grouped, models, named_drafts, named_members, submissions
from history.record import Call, Record, Violation

PROMISED_MISMATCH_PU = 1e-3
PUBLIC_OUTAGE_FIELDS = {
    "key",
    "center",
    "status",
    "reason",
    "margin",
    "unstudied",
    "hurried",
    "connected",
    "islanding",
    "max_tie_mismatch_pu",
    "overloaded_ties",
}
PAGE_FILTERS: dict[str, Callable[[Any], object]] = {
    "islanding": lambda outage: outage["status"] == "solved" and outage["islanding"],
    "overloading": lambda outage: outage["status"] == "solved" and outage["overloaded_ties"],
}


def check_solutions(record: Record) -> Iterator[Violation]:
    submitted, members = submissions(record), named_members(record)
    digests: dict[str, int] = {}
    for snapshot, reads in grouped(distinct(record.answered("latest", "solution")), lambda call: call.snapshot).items():
        read, solution = reads[0], record.body(reads[0].body)["solution"]
        for other in reads[1:]:
            if record.body(other.body)["solution"] != solution:
                yield Violation("identical", other.end_s, f"{read} and {other}")
        if digests.setdefault(solution["digest"], snapshot) != snapshot:
            yield Violation("named inputs", read.end_s, f"{read} has the digest of {digests[solution['digest']]}")
        centers = sorted(area["center"] for area in solution["areas"])
        if solution["snapshot"] != snapshot or centers != members.get(snapshot):
            yield Violation("named inputs", read.end_s, f"{read} names snapshot {solution['snapshot']} of {centers}")
        for area in solution["areas"]:
            if not named_drafts(submitted.get((area["center"], snapshot), []), area, read):
                yield Violation("named inputs", read.end_s, f"{read} names {area}, which is not what was submitted")
        yield from _check_mismatches(
            read, [solution["max_tie_mismatch_pu"], *(t["mismatch_pu"] for t in solution["ties"])]
        )


def check_contingencies(record: Record) -> Iterator[Violation]:
    lists = _OutageLists(record)
    solutions = {call.snapshot: call for call in record.answered("latest", "solution")}
    pages = grouped(record.answered("page"), lambda call: call.snapshot)
    for snapshot, reads in grouped(distinct(record.answered("contingencies")), lambda call: call.snapshot).items():
        read, outages = reads[0], record.body(reads[0].body)["contingencies"]
        for other in reads[1:]:
            if record.body(other.body)["contingencies"] != outages:
                yield Violation("identical", other.end_s, f"{read} and {other}")
        for page in pages.get(snapshot, []):
            yield from _check_page(page, outages)
        yield from _check_entries(read, outages)
        if snapshot in solutions:
            yield from lists.check(read, record.body(solutions[snapshot].body)["solution"], outages)


def _check_mismatches(read: Call, mismatches_pu: list[float | None]) -> Iterator[Violation]:
    if wrong := [each for each in mismatches_pu if each is None or not each < PROMISED_MISMATCH_PU]:
        yield Violation("mismatch", read.end_s, f"{read} has tie mismatches of {wrong[:3]} pu")


def _check_page(page: Call, outages: list[Any]) -> Iterator[Violation]:
    keeps = [PAGE_FILTERS[name] for name in page.sent if name in PAGE_FILTERS]
    matching = [outage for outage in outages if all(keep(outage) for keep in keeps)]
    matching = [outage for outage in matching if outage["status"] == page.sent.get("status", outage["status"])]
    if page.sent.get("order") == "margin":
        matching.sort(key=lambda each: (each["reason"] != "collapse", each.get("margin") or 0, not each["reason"]))
    due = matching[page.sent.get("offset", 0) :][: page.sent["limit"]]
    if (page.answer["matching"], page.answer["contingencies"]) != (len(matching), due):
        yield Violation("identical", page.end_s, f"{page} is not that page of the whole list")


def _check_entries(read: Call, outages: list[Any]) -> Iterator[Violation]:
    yield from _check_mismatches(read, [each["max_tie_mismatch_pu"] for each in outages if each["status"] == "solved"])
    for outage in outages:
        if not outage.keys() <= PUBLIC_OUTAGE_FIELDS or len(outage["key"].strip("0123456789abcdef")):
            yield Violation("own area only", read.end_s, f"{read} makes {outage} public")
        has_numbers = outage["max_tie_mismatch_pu"] is not None or outage["overloaded_ties"]
        if outage["status"] != "solved" and (has_numbers or not outage["reason"]):
            yield Violation("every outage", read.end_s, f"{read} has {outage}")
        margin = outage.get("margin")
        if (margin is not None) != (outage["reason"] == "collapse") or not 0 <= (margin or 0) <= 1:
            yield Violation("every outage", read.end_s, f"{read} has the wrong kind of margin in {outage}")


class _OutageLists:
    """A center's keys follow from the outage list of the model that a solution names, and from nothing else."""

    def __init__(self, record: Record) -> None:
        self._models = models(record)
        self._layouts = {snapshot: calls[0].sent["layout"] for (_, snapshot), calls in submissions(record).items()}
        self._keys: dict[tuple[str, int], dict[str | None, set[str]]] = defaultdict(dict)

    def check(self, read: Call, solution: Any, outages: list[Any]) -> Iterator[Violation]:
        counts = {"total": len(outages), "solved": 0, "no_solution": 0} | Counter(each["status"] for each in outages)
        if not counts.items() <= solution["contingencies"].items():
            yield Violation("every outage", read.end_s, f"{read} counts {counts}, not {solution['contingencies']}")
        if strays := {each["center"] for each in outages} - {area["center"] for area in solution["areas"]}:
            yield Violation("every outage", read.end_s, f"{read} has outages of {strays}")
        for area in solution["areas"]:
            center, layout = area["center"], self._layouts.get(read.snapshot, 0)
            if recipe := self._models.get((center, layout, area["model_version"])):
                keys = [each["key"] for each in outages if each["center"] == center]
                if not len(keys) == len(set(keys)) == recipe["outages"] - (recipe["left_out"] is not None):
                    yield Violation("every outage", read.end_s, f"{read} has {len(keys)} of {center}, for {recipe}")
                by_list = self._keys[center, layout]
                is_changed = by_list.setdefault(recipe["left_out"], set(keys)) != set(keys)
                if is_changed or len(set().union(*by_list.values())) > recipe["outages"]:
                    yield Violation("identical", read.end_s, f"{read} has other keys of {center} than before")


def check_members(record: Record) -> Iterator[Violation]:
    """Neither a newcomer nor a center that has left gives a solution that it had no part in."""
    members = named_members(record)
    for call in record.answered(*SOLUTION_READS):
        if call.center not in members.get(call.snapshot, [call.center]):
            yield Violation("members only", call.end_s, f"{call} is of {members[call.snapshot]}")
    for call in record.calls:
        if call.what == "trespass" and call.status not in (0, 401):
            yield Violation("members only", call.end_s, f"{call} had a neighbour's token")


CHECKS = (check_solutions, check_contingencies, check_members)
