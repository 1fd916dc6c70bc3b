"""Joins every center's `/area` answer into one state, and tests it against the whole network's equations.

Nothing is solved here. Reactive limits can allow several answers, so a state is judged by the rules it must obey.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from harness.case import ISOLATED, PQ, REFERENCE, Case, Complexes, Floats, Indices, Mask

POWER_TOLERANCE_PU = 5e-4
VOLTAGE_TOLERANCE_PU = 1e-4
ANGLE_TOLERANCE_RAD = 1e-5
"""An area's equations are solved to 1e-5 pu, which across 1 pu of reactance leaves an angle this uncertain."""
UNLIMITED_UNIT_MW = 10_000
"""A unit with an infinite PMAX shares the slack as one of this size does."""


class WrongAnswer(AssertionError):
    """The federation said something untrue."""


def expect(holds: object, complaint: str) -> None:
    if not holds:
        raise WrongAnswer(complaint)


def expect_all(holds: Mask, names: Floats | Indices, complaint: str) -> None:
    """`holds` must be written so that NaN makes it false."""
    expect(holds.all(), f"{complaint}: {names[~holds][:5].astype(int).tolist()}")


@dataclass(frozen=True)
class Rules:
    shared_slack: bool = True
    q_limits: bool = True

    def split_options(self) -> list[str]:
        return ["--slack", "shared" if self.shared_slack else "reference"] + (
            [] if self.q_limits else ["--no-q-limits"]
        )


@dataclass(frozen=True)
class State:
    """By position in the case's tables. A dark bus has no voltage."""

    case: Case
    holder: Indices  # which of the answers reported the bus
    voltage: Complexes
    output_mva: Complexes
    from_mva: Complexes
    to_mva: Complexes

    @property
    def live(self) -> Mask:
        return np.abs(self.voltage) > 0

    @property
    def tolerance_mva(self) -> float:
        return POWER_TOLERANCE_PU * self.case.base_mva

    @property
    def is_tie(self) -> Mask:
        start, end = branch_ends(self.case)
        return np.not_equal(self.holder[start], self.holder[end])


def branch_ends(case: Case) -> tuple[Indices, Indices]:
    return case.positions(case.branch["from"]), case.positions(case.branch["to"])


def power(entry: dict[str, Any], end: str = "") -> complex:
    """`end` is "", "from_" or "to_". A dark element may give null."""
    return complex(entry[f"p_{end}mw"] or 0, entry[f"q_{end}mvar"] or 0)


def checked_state(case: Case, areas: list[Any], rules: Rules) -> State:
    state = lawful_state(case, areas, rules)
    check_flows(state, [branch for area in areas for branch in area["branches"]], "element", ~state.is_tie)
    check_tie_ends(state, areas)
    return state


def lawful_state(case: Case, areas: list[Any], rules: Rules) -> State:
    """Needs only the `buses` and `generators` of each answer."""
    state = _join(case, areas)
    _check_topology(state)
    _check_balance(state)
    _check_voltage_control(state, rules)
    _check_slack(state, rules)
    return state


def _join(case: Case, areas: list[Any]) -> State:
    buses = [bus for area in areas for bus in area["buses"]]
    numbers = [bus["bus"] for bus in buses]
    expect(np.array_equal(np.sort(numbers), np.sort(case.bus["number"])), "each bus must be reported once")
    order = np.argsort(case.positions(numbers))
    holder = np.repeat(np.arange(len(areas)), [len(area["buses"]) for area in areas])[order]
    vm_pu, va_deg = np.array([(bus["vm_pu"] or 0, bus["va_deg"] or 0) for bus in buses], float)[order].T
    voltage = vm_pu * np.exp(1j * np.radians(va_deg))
    output_mva = np.zeros(len(case.gen["bus"]), complex)
    for area in areas:
        for unit in area["generators"]:
            output_mva[unit["element"] - 1] = power(unit)
    return State(case, holder, voltage, output_mva, *branch_flows(case, voltage))


def branch_flows(case: Case, voltage: Complexes) -> tuple[Complexes, Complexes]:
    branch = case.branch
    start, end = branch_ends(case)
    inner = voltage[start] / np.where(branch["tap"] == 0, 1, branch["tap"]) * np.exp(-1j * np.radians(branch["shift"]))
    current = (inner - voltage[end]) / (branch["r"] + 1j * branch["x"])
    scale = case.base_mva * (branch["status"] > 0) * (voltage[start] != 0) * (voltage[end] != 0)
    return (
        scale * inner * np.conj(0.5j * branch["b"] * inner + current),
        scale * voltage[end] * np.conj(0.5j * branch["b"] * voltage[end] - current),
    )


def _check_topology(state: State) -> None:
    bus = state.case.bus
    start, end = branch_ends(state.case)
    present = bus["type"] != ISOLATED
    closed = (state.case.branch["status"] > 0) & present[start] & present[end]
    links = coo_matrix((closed[closed], (start[closed], end[closed])), shape=(len(present), len(present)))
    _, island = connected_components(links, directed=False)
    expect(state.live.any(), "every bus is dark")
    main = island[state.live.argmax()]
    expect_all(state.live == (island == main), bus["number"], "buses are wrongly dark or live")
    load_mw = np.bincount(island, bus["pd"] * present)
    expect(load_mw[main] >= load_mw.max() - 1e-6, "the live island is not the one with the most load")
    for position in np.flatnonzero((bus["type"] == REFERENCE) & state.live)[:1]:
        turn = np.angle(state.voltage[position] * np.exp(-1j * np.radians(bus["va"][position])))
        expect(abs(turn) < ANGLE_TOLERANCE_RAD, "the reference bus is not at its angle in the case")


def _check_balance(state: State) -> None:
    case, bus = state.case, state.case.bus
    start, end = branch_ends(case)
    shunt_mva = np.abs(state.voltage) ** 2 * (bus["gs"] - 1j * bus["bs"])
    surplus = -shunt_mva - state.live * (bus["pd"] + 1j * bus["qd"])
    np.add.at(surplus, case.positions(case.gen["bus"]), state.output_mva)
    np.subtract.at(surplus, start, state.from_mva)
    np.subtract.at(surplus, end, state.to_mva)
    complaint = f"power does not balance, by up to {np.abs(surplus).max():.3g} MVA, at buses"
    expect_all(np.abs(surplus) < state.tolerance_mva, bus["number"], complaint)


def _running(state: State) -> Mask:
    return np.logical_and(state.case.gen["status"] > 0, state.live[state.case.positions(state.case.gen["bus"])])


def _check_voltage_control(state: State, rules: Rules) -> None:
    case, gen, slop = state.case, state.case.gen, state.tolerance_mva
    rows, at, running = np.arange(len(gen["bus"])) + 1, case.positions(gen["bus"]), _running(state)
    q_mvar = state.output_mva.imag
    holding = running & (case.bus["type"][at] != PQ)
    expect_all(running | (state.output_mva == 0), rows, "stopped units produce")
    expect_all(~running | holding | (abs(q_mvar - gen["qg"]) < slop), rows, "units on PQ buses left their QG")

    plants, first, plant = np.unique(at[holding], return_index=True, return_inverse=True)
    names = case.bus["number"][plants]
    excess_pu = np.abs(state.voltage[plants]) - gen["vg"][holding][first]
    low, high = excess_pu < -VOLTAGE_TOLERANCE_PU, excess_pu > VOLTAGE_TOLERANCE_PU
    if not rules.q_limits:
        expect_all(~low & ~high, names, "buses are off their setpoints")
        return
    within = (q_mvar < gen["qmax"] + slop) & (q_mvar > gen["qmin"] - slop)
    expect_all(~holding | within, rows, "units are past a reactive limit")
    room_up, room_down = (np.bincount(plant, room[holding]) for room in (gen["qmax"] - q_mvar, q_mvar - gen["qmin"]))
    expect_all(~low | (room_up < slop), names, "buses are below their setpoints but not at QMAX")
    expect_all(~high | (room_down < slop), names, "buses are above their setpoints but not at QMIN")


def reference_unit(case: Case, running: Mask, holder: Indices) -> int:
    """The first at the reference bus, or else the largest: of equals, the lowest center's first."""
    at = case.positions(case.gen["bus"])
    at_reference = running & (case.bus["type"][at] == REFERENCE)
    by_size = np.lexsort((holder[at], np.where(running, -case.gen["pmax"], np.inf)))
    return int(at_reference.argmax() if at_reference.any() else by_size[0])


def slack_weight(case: Case, running: Mask) -> Floats:
    size_mw = np.where(np.isinf(case.gen["pmax"]), UNLIMITED_UNIT_MW, np.maximum(case.gen["pmax"], 0))
    return np.where(running & (case.gen["pg"] > 0), size_mw, 0)


def share_slack(weight: Floats, least_mw: Floats, most_mw: Floats, total_mw: float) -> Floats:
    """Bisects for the one fraction of each unit's weight that, within its bounds, gives the total."""
    low, high = -1e3, 1e3
    for _ in range(60):
        fraction = (low + high) / 2
        due_mw: Floats = np.clip(fraction * weight, least_mw, most_mw)
        low, high = (fraction, high) if due_mw.sum() < total_mw else (low, fraction)
    return due_mw


def _check_slack(state: State, rules: Rules) -> None:
    case, gen, running = state.case, state.case.gen, _running(state)
    rows, at = np.arange(len(running)) + 1, case.positions(gen["bus"])
    moved_mw = running * (state.output_mva.real - gen["pg"])
    if not rules.shared_slack:
        taker = at[reference_unit(case, running, state.holder)]
        expect_all((at == taker) | (abs(moved_mw) < state.tolerance_mva), rows, "units took slack that is not theirs")
        return
    least_mw, most_mw = np.minimum(gen["pmin"] - gen["pg"], 0), np.maximum(gen["pmax"] - gen["pg"], 0)
    due_mw = share_slack(slack_weight(case, running), least_mw, most_mw, moved_mw.sum())
    expect_all(abs(moved_mw - due_mw) < state.tolerance_mva, rows, "units do not share the slack by the rule")


def check_flows(state: State, entries: list[Any], name: str, due: Mask) -> None:
    """The entries, which give their row under `name`, fit the voltages and cover every loaded branch in `due`."""
    said = np.zeros((len(due), 2), complex)
    positions = np.array([int(entry[name]) - 1 for entry in entries], int)
    said[positions] = np.array([(power(entry, "from_"), power(entry, "to_")) for entry in entries]).reshape(-1, 2)
    error = np.abs(said - due[:, None] * np.stack([state.from_mva, state.to_mva], axis=1)).max(axis=1)
    expect_all(error < state.tolerance_mva, np.arange(len(due)) + 1, "flows do not fit the voltages on branches")


def check_tie_ends(state: State, areas: list[Any]) -> None:
    start, _ = branch_ends(state.case)
    ends: dict[int, dict[str, Any]] = {}
    for holder, area in enumerate(areas):
        for tie in area["ties"]:
            row = int(tie["id"])
            end = "from" if state.holder[start[row - 1]] == holder else "to"
            ends.setdefault(row, {"id": row}).update({f"p_{end}_mw": tie["p_mw"], f"q_{end}_mvar": tie["q_mvar"]})
    check_flows(state, list(ends.values()), "id", state.is_tie)
