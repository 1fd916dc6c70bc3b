"""Checks both stages of a solution whose study has devices.

Nothing is solved here. A settled state must obey the equations at the positions that the centers report, and leave no
device with a step to take.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from math import inf
from typing import Any

import numpy as np

from harness.case import Outage
from harness.checker import Assessment, check_assessment, check_outage
from harness.devices import Device, NamedCase, Positions, Row
from harness.physics import Rules, State, WrongAnswer, expect
from harness.violations import WORSE_SHARE_OF_RATING, WORSE_VOLTAGE_PU

DOUBT_PU = 2e-5
DOUBT_MW = 0.05
"""A device that near the edge of its band may step or not."""


@dataclass(frozen=True)
class Watch:
    device: Device
    unit: str
    """pu, MW or MVA. A flow is watched at the from end."""
    at: int
    """The position of the bus or branch."""
    low: float
    high: float
    end_stops: tuple[float, float] = (inf, inf)
    """The positions that give the lowest value and the highest."""

    def value(self, state: State) -> float:
        if self.unit == "pu":
            return float(abs(state.voltage[self.at]))
        return float(state.from_mva[self.at].real if self.unit == "MW" else abs(state.from_mva[self.at]))


def _watch(named: NamedCase, device: Device, row: Row, base: State, at: dict[float, int]) -> Watch:
    kind = device[0]
    low, high = (row.get(name + "_pu" * (kind == "shunt"), none) for name, none in (("low", -inf), ("high", inf)))
    bus = row.get("regulated_bus") or row.get("watched_bus") or row.get("bus")
    branch = int(row.get("branch") or row.get("watched_branch") or 0) - 1
    unit, place = ("pu", at[bus]) if bus else ("MW" if kind == "tap" else row.get("unit", "MVA"), branch)
    value = Watch(device, unit, place, low, high).value(base)
    clearance = WORSE_VOLTAGE_PU if bus else max(WORSE_SHARE_OF_RATING * abs(value), base.case.base_mva / 1000)
    if kind == "scheme":
        return Watch(
            device, unit, place, value - clearance if value < low else low, value + clearance if value > high else high
        )
    column = "b_mvar" if kind == "shunt" else "ratio" if bus else "shift_deg"
    sense = 1 if kind == "shunt" or bus == base.case.branch["from"][branch] else -1
    order = sorted(named.parts[device], key=lambda step: sense * step.get(column, column == "ratio"))
    stops = order[0]["position"], order[-1]["position"]
    return Watch(device, unit, place, min(low, value - clearance), max(high, value + clearance), stops)


class Controls:
    def __init__(self, named: NamedCase, outages: dict[str, Outage], base: State) -> None:
        self._rows = named.rows
        self._listed = {each for outage in outages.values() for each in outage if each[0] == "scheme"}
        at = {number: position for position, number in enumerate(base.case.bus["number"].tolist())}
        watches = (
            _watch(named, device, row, base, at)
            for device, row in named.rows.items()
            if row.get("regulates") or (device[0] == "scheme" and named.has_trigger(device[1]))
        )
        self._watches = [
            each
            for each in watches
            if (base.voltage if each.unit == "pu" else base.from_mva)[each.at] and self._is_live(each, [], base)
        ]

    def _is_live(self, watch: Watch, outage: Outage, state: State) -> bool:
        if watch.device[0] == "scheme":
            return not outage or watch.device in outage or watch.device not in self._listed
        branch = self._rows[watch.device].get("branch")
        return bool(
            watch.value(state)
            and (state.case.branch["status"][int(branch) - 1] if branch else watch.device not in outage)
        )

    def restless(self, outage: Outage, state: State, positions: Positions, benefit: int) -> Iterator[Watch]:
        """Those that must move (`benefit` -1), or that may (+1)."""
        for watch in self._watches:
            value, doubt = watch.value(state), benefit * (DOUBT_PU if watch.unit == "pu" else DOUBT_MW)
            position = positions.get(watch.device, self._rows[watch.device].get("position", 0))
            wants_more = value < watch.low + doubt and position != watch.end_stops[1]
            wants_less = value > watch.high - doubt and position != watch.end_stops[0]
            if (wants_more or wants_less) and position is not None and self._is_live(watch, outage, state):
                yield watch

    def quantities(self, devices: Sequence[Device]) -> set[tuple[str, int]]:
        return {(watch.unit, watch.at) for watch in self._watches if watch.device in devices}


def _check_rounds(controls: Controls, outage: Outage, instant: State, settled: State, moves: list[Any]) -> None:
    positions = {(move["kind"], move["element"]): move["position"] for move in moves}
    answered = controls.quantities(list(positions))
    idle = [each.device for each in controls.restless(outage, instant, {}, -1) if (each.unit, each.at) not in answered]
    expect(not idle, f"devices outside their bands did not move: {idle[:5]}")
    hunting = controls.quantities([(move["kind"], move["element"]) for move in moves if move["hunting"]])
    left = [
        each.device for each in controls.restless(outage, settled, positions, -1) if (each.unit, each.at) not in hunting
    ]
    expect(not left, f"devices have not settled: {left[:5]}")
    if not any(controls.restless(outage, instant, {}, 1)):
        expect(np.array_equal(instant.voltage, settled.voltage), "devices moved with no cause")


def check_with_devices(
    instant: Assessment, named: NamedCase, outages: dict[str, Outage], rules: Rules, names: Sequence[str]
) -> None:
    """As `check_assessment`, and under `rules.settles` in the settled stage too."""
    elements = {name: [each for each in outage if each not in named.rows] for name, outage in outages.items()}
    base = check_assessment(instant, named.after([], {}), elements, rules, [])
    settled = Assessment(instant.replicas, instant.snapshot, "settled") if rules.settles else None
    controls = Controls(named, outages, base)
    for name in names:
        try:
            first = check_outage(instant, name, named.after(outages[name], {}), rules, base)
            if settled and (entry := settled.outages[name])["status"] == "solved":
                moves = [
                    move for area in settled.areas for move in area["moves"] if move["contingency"] == entry["key"]
                ]
                case = named.after(outages[name], {(move["kind"], move["element"]): move["position"] for move in moves})
                _check_rounds(controls, outages[name], first, check_outage(settled, name, case, rules, base), moves)
        except WrongAnswer as wrong:
            raise WrongAnswer(f"snapshot {instant.snapshot}, outage {name}: {wrong}") from None
