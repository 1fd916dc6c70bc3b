"""Tests what a solution says of its islands, and of the outages that have no solution."""

from __future__ import annotations

from collections import Counter
from collections.abc import Sequence
from typing import Any

import numpy as np

from harness.case import Case, Outage
from harness.islands import DARK, branch_ends, parts
from harness.physics import State, expect

REASONS = ("collapse", "shortfall", "undetermined")


def check_reason(entry: Any) -> None:
    """Of an outage's public entry."""
    reason, margin = entry["reason"], entry.get("margin")
    expect(reason is None if entry["status"] == "solved" else reason in REASONS, f"the reason does not fit {entry}")
    fits = margin is not None and 0 <= margin <= 1 if reason == "collapse" else margin is None
    expect(fits, f"the margin does not fit {entry}")


def _live_elements(case: Case, base: State) -> tuple[dict[str, Any], dict[str, Any]]:
    """By kind and row: whether an element is live, and whether it is so in an unsolved island."""
    ends = {
        "branch": np.stack(branch_ends(case)),
        "generator": case.positions(case.gen["bus"])[None],
        "dcline": np.stack([case.positions(case.dcline[side]) for side in ("from", "to")]),
    }
    alive = base.islands.of_bus != DARK
    live = {kind: (case.table(kind)["status"] > 0) & alive[buses].all(axis=0) for kind, buses in ends.items()}
    in_failed = {kind: live[kind] & ~base.live[buses].all(axis=0) for kind, buses in ends.items()}
    return live, in_failed


def unstudied(case: Case, outages: dict[str, Outage], base: State) -> set[str]:
    """The outages with a live element in an unsolved island."""
    _, in_failed = _live_elements(case, base)
    return {name for name, lost in outages.items() if any(in_failed[kind][row - 1] for kind, row in lost)}


def check_outage_verdicts(entries: dict[str, Any], case: Case, outages: dict[str, Outage], base: State) -> None:
    """`entries` are the public ones, by name."""
    for entry in entries.values():
        check_reason(entry)
    wrong = sorted(
        name for name in unstudied(case, outages, base) & entries.keys() if entries[name]["reason"] != "undetermined"
    )
    expect(not wrong, f"outages in an unsolved island have a verdict: {wrong[:5]}")
    live, _ = _live_elements(case, base)
    # A tie that is open at one end still charges, and a DC line's owner cannot see that its far end is dark.
    idle = (
        name
        for name, lost in outages.items()
        if all(kind == "generator" and not live[kind][row - 1] for kind, row in lost)
    )
    unsolved = sorted(name for name in idle if name in entries and entries[name]["status"] != "solved")
    expect(not unsolved, f"outages of idle equipment are not solved: {unsolved[:5]}")


def check_islands(listed: Sequence[Any], base: State, centers: Sequence[str]) -> None:
    """Every island with a tie is listed, each that is listed exists, and every center is in one."""
    part, (start, end) = parts(base.case), branch_ends(base.case)
    members: dict[int, set[str]] = {}
    for label, holder in np.unique(np.stack([part, base.holder], axis=1), axis=0).tolist():
        members.setdefault(label, set()).add(centers[holder])
    solved = set(part[base.live].tolist())
    tied = set(part[start[base.is_tie & (part[start] == part[end]) & (base.case.branch["status"] > 0)]].tolist())
    due, possible = (Counter((frozenset(members[each]), each in solved) for each in some) for some in (tied, members))
    said = Counter((frozenset(entry["centers"]), entry["status"] == "solved") for entry in listed)
    expect(due <= said <= possible, f"the islands are not {listed}")
    expect({name for entry in listed for name in entry["centers"]} == set(centers), f"a center is in none of {listed}")
