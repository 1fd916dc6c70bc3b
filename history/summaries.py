"""What keeps a center from mistaking an outage for harmless: the lists and sums beside its state."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from harness.islands import DARK
from harness.physics import State


def list_faults(areas: list[Any], public: dict[str, Any]) -> Iterator[str]:
    """All centers' base-case answers against the public list, for every outage."""
    unsolved = {(key, each["center"], each["reason"]) for key, each in public.items() if each["status"] != "solved"}
    owners = {key: each["center"] for key, each in public.items() if each["status"] == "solved"} | {None: None}
    overloaded = defaultdict(set)
    for area in areas:
        if {(each["contingency"], each["center"], each["reason"]) for each in area["no_solution"]} != unsolved:
            yield f"{area['center']} lists other outages as without a solution than the public list"
        for entry in area["violations"] + area["losses"]:
            if (entry["contingency"], entry["center"]) not in owners.items():
                yield f"{area['center']} has {entry}, which is of no solved outage"
        ties = {tie["id"] for tie in area["ties"]}
        for entry in area["violations"]:
            if entry["kind"] == "flow" and entry["element"] in ties:
                overloaded[entry["contingency"]].add(entry["element"])
    darkening = {entry["contingency"] for area in areas for entry in area["losses"]}
    for key, each in public.items():
        if each["status"] == "solved" and each["islanding"] != (key in darkening):
            yield f"the centers' losses do not fit {each}"
        if set(each["overloaded_ties"]) != overloaded[key]:
            yield f"the centers' violations do not fit {each}"


def sum_faults(state: State, areas: list[Any]) -> Iterator[str]:
    """Each center's lost load and slack against the state that it gave."""
    case = state.case
    at = case.positions(case.gen["bus"])
    moved_mw = ((case.gen["status"] > 0) & state.live[at]) * (state.output_mva.real - case.gen["pg"])
    for holder, area in enumerate(areas):
        own = state.holder == holder
        due = {
            "lost_load_mw": case.bus["pd"][own & (state.islands.of_bus == DARK)].clip(0).sum(),
            "slack_mw": moved_mw[own[at]].sum(),
        }
        for name, due_mw in due.items():
            if not abs(area[name] - due_mw) < state.tolerance_mva:
                yield f"{area['center']} gives {name} {area[name]}, not {due_mw}"


def loss_faults(key: str, state: State, base: State, areas: list[Any]) -> Iterator[str]:
    """The base-case answers' entries for one outage against the state after it."""
    for holder, area in enumerate(areas):
        darkened = (state.holder == holder) & base.live & ~state.live
        listed = [entry for entry in area["losses"] if entry["contingency"] == key]
        error_mw = sum(entry["lost_load_mw"] for entry in listed) - state.case.bus["pd"][darkened].clip(0).sum()
        if sum(entry["dark_buses"] for entry in listed) != darkened.sum() or not abs(error_mw) < state.tolerance_mva:
            yield f"{area['center']} lists {listed}, but outage {key} darkens {darkened.sum()} of its buses"
