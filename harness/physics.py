"""Joins every center's `/area` answer into one state, and tests it against the whole network's equations.

Nothing is solved here. Reactive limits can allow several answers, so a state is judged by the rules it must obey.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np

from harness.case import PQ, REFERENCE, Case, Complexes, Floats, Indices, Mask
from harness.islands import MAIN, Islands, with_terminals_as_units
from harness.islands import branch_ends as branch_ends

BASE_MVA = 100
"""Of the tolerances and of the least impedance, whatever the file's base."""
LEAST_IMPEDANCE_PU = 1e-7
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
    settles: bool = False

    def split_options(self) -> list[str]:
        slack = ["--slack", "shared" if self.shared_slack else "reference"]
        return slack + ["--no-q-limits"] * (not self.q_limits) + ["--settle"] * self.settles


@dataclass(frozen=True)
class State:
    """By position in the case's tables. A bus that is dark, or in an island with no solution, has no voltage."""

    case: Case  # with its DC terminals as units
    islands: Islands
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
        return POWER_TOLERANCE_PU * BASE_MVA

    @property
    def is_tie(self) -> Mask:
        start, end = branch_ends(self.case)
        return np.not_equal(self.holder[start], self.holder[end])


def power(entry: dict[str, Any], end: str = "") -> complex:
    """`end` is "", "from_" or "to_". A dark element may give null."""
    return complex(entry[f"p_{end}mw"] or 0, entry[f"q_{end}mvar"] or 0)


def checked_state(case: Case, areas: list[Any], rules: Rules, base: State | None = None) -> State:
    """After an outage, `case` has the outage in it, and `base` is the state before."""
    state = lawful_state(case, areas, rules, base)
    check_flows(state, [branch for area in areas for branch in area["branches"]], "element", ~state.is_tie)
    check_tie_ends(state, areas)
    return state


def lawful_state(case: Case, areas: list[Any], rules: Rules, base: State | None = None) -> State:
    """Needs only the `buses`, `generators` and `dc_terminals` of each answer."""
    state = _join(case, Islands.of(case, base.islands if base else None), areas)
    _check_topology(state, base)
    _check_balance(state)
    _check_voltage_control(state, rules)
    for island in np.unique(state.islands.of_bus[state.live]):
        _check_island(state, state.islands.of_bus == island, rules)
    return state


def _join(case: Case, islands: Islands, areas: list[Any]) -> State:
    buses = [bus for area in areas for bus in area["buses"]]
    numbers = [bus["bus"] for bus in buses]
    expect(np.array_equal(np.sort(numbers), np.sort(case.bus["number"])), "each bus must be reported once")
    order = np.argsort(case.positions(numbers))
    holder = np.repeat(np.arange(len(areas)), [len(area["buses"]) for area in areas])[order]
    vm_pu, va_deg = np.array([(bus["vm_pu"] or 0, bus["va_deg"] or 0) for bus in buses], float)[order].T
    voltage = vm_pu * np.exp(1j * np.radians(va_deg))
    units, lines = len(case.gen["bus"]), len(case.dcline["pf"])
    output_mva = np.zeros(units + 2 * lines, complex)
    for area in areas:
        for unit in area["generators"]:
            output_mva[unit["element"] - 1] = power(unit)
        for terminal in area.get("dc_terminals", []):
            line = terminal["line"] - 1
            output_mva[units + line + lines * (terminal["bus"] != case.dcline["from"][line])] = power(terminal)
    return State(
        with_terminals_as_units(case, islands), islands, holder, voltage, output_mva, *branch_flows(case, voltage)
    )


def series_impedance(case: Case) -> Complexes:
    impedance, least = case.branch["r"] + 1j * case.branch["x"], LEAST_IMPEDANCE_PU * case.base_mva / BASE_MVA
    return np.where(np.abs(impedance) < least, 1j * least, impedance)


def branch_flows(case: Case, voltage: Complexes) -> tuple[Complexes, Complexes]:
    branch = case.branch
    start, end = branch_ends(case)
    ratio = np.where(branch["tap"] == 0, 1, branch["tap"]) * np.exp(1j * np.radians(branch["shift"]))
    impedance = series_impedance(case)
    inner, outer, closed = voltage[start] / ratio, voltage[end], branch["status"] > 0
    for row, side in case.closed_ends.items():
        near, far = (inner, outer) if side == "from" else (outer, inner)
        far[row], closed[row] = near[row] / (1 + 0.5j * branch["b"][row] * impedance[row]), True
    current, scale = (inner - outer) / impedance, case.base_mva * closed * (inner != 0) * (outer != 0)
    return (
        scale * inner * np.conj(0.5j * branch["b"] * inner + current),
        scale * outer * np.conj(0.5j * branch["b"] * outer - current),
    )


def _check_topology(state: State, base: State | None) -> None:
    """Any island but the main one may have no solution, and then has none after an outage either."""
    island = state.islands.of_bus
    expect(state.live.any(), "every bus is dark")
    solved = base.islands.of_bus[base.live] if base else np.append(island[state.live], MAIN)
    due = np.isin(island, solved[solved >= MAIN])
    expect_all(state.live == due, state.case.bus["number"], "buses are wrongly dark or live")
    expect(np.isin(solved, island).all(), "an island has lost its last unit")


def _check_balance(state: State) -> None:
    case, bus = state.case, state.case.bus
    start, end = branch_ends(case)
    shunt_mva = np.abs(state.voltage) ** 2 * (bus["gs"] - 1j * bus["bs"])
    surplus = -shunt_mva - state.live * (bus["pd"] + 1j * bus["qd"])
    surplus -= np.abs(state.voltage) * (bus.get("p_current", 0) + 1j * bus.get("q_current", 0))
    np.add.at(surplus, case.positions(case.gen["bus"]), state.output_mva)
    np.subtract.at(surplus, start, state.from_mva)
    np.subtract.at(surplus, end, state.to_mva)
    complaint = f"power does not balance, by up to {np.abs(surplus).max():.3g} MVA, at buses"
    expect_all(np.abs(surplus) < state.tolerance_mva, bus["number"], complaint)


def _running(state: State) -> Mask:
    return np.logical_and(state.case.gen["status"] > 0, state.live[state.case.positions(state.case.gen["bus"])])


def holds_voltage(case: Case) -> Mask:
    """By unit, the DC terminals among them: whether it does while it runs."""
    return np.where(
        case.gen["terminal"] > 0, case.gen["vg"] != 0, case.bus["type"][case.positions(case.gen["bus"])] != PQ
    )


def _check_voltage_control(state: State, rules: Rules) -> None:
    case, gen, slop = state.case, state.case.gen, state.tolerance_mva
    rows, at, running = np.arange(len(gen["bus"])) + 1, case.positions(gen["bus"]), _running(state)
    q_mvar = state.output_mva.imag
    holding = running & holds_voltage(case)
    if "regulated_bus" in gen:
        holding &= (gen["regulated_bus"] == 0) | state.live[case.positions(gen["regulated_bus"])]
    expect_all(running | (state.output_mva == 0), rows, "stopped units produce")
    expect_all(~running | holding | (abs(q_mvar - gen["qg"]) < slop), rows, "units on PQ buses left their QG")

    plants, first, plant = np.unique(at[holding], return_index=True, return_inverse=True)
    names = case.bus["number"][plants]
    vm_pu = measured_pu = np.abs(state.voltage[at])
    if "regulated_bus" in gen:
        regulated = case.positions(np.where(gen["regulated_bus"] > 0, gen["regulated_bus"], gen["bus"]))
        measured_pu = np.abs(state.voltage[regulated]) + gen["slope"] * q_mvar / case.base_mva
        gen = gen | {limit: gen[limit] * np.where(gen["compensator"] > 0, vm_pu**2, 1) for limit in ("qmin", "qmax")}
    excess_pu = (measured_pu - gen["vg"])[holding][first]
    low, high = excess_pu < -VOLTAGE_TOLERANCE_PU, excess_pu > VOLTAGE_TOLERANCE_PU
    if not rules.q_limits:
        expect_all(~low & ~high, names, "buses are off their setpoints")
        return
    within = (q_mvar < gen["qmax"] + slop) & (q_mvar > gen["qmin"] - slop)
    expect_all(~holding | within, rows, "units are past a reactive limit")
    room_up, room_down = (np.bincount(plant, room[holding]) for room in (gen["qmax"] - q_mvar, q_mvar - gen["qmin"]))
    expect_all(~low | (room_up < slop), names, "buses are below their setpoints but not at QMAX")
    expect_all(~high | (room_down < slop), names, "buses are above their setpoints but not at QMIN")


def reference_unit(case: Case, running: Mask) -> int:
    """The first at the first reference bus that has one, or else the first of the largest."""
    at, units = case.positions(case.gen["bus"]), np.flatnonzero(running & (case.gen["terminal"] == 0))
    at_reference = units[case.bus["type"][at[units]] == REFERENCE]
    return int(
        at_reference[at[at_reference].argmin()] if len(at_reference) else units[case.gen["pmax"][units].argmax()]
    )


def slack_weight(case: Case, running: Mask) -> Floats:
    size_mw = np.where(np.isinf(case.gen["pmax"]), UNLIMITED_UNIT_MW, np.maximum(case.gen["pmax"], 0))
    at_reference = case.bus["type"][case.positions(case.gen["bus"])] == REFERENCE
    return np.where(running & ((case.gen["pg"] > 0) | at_reference), size_mw, 0)


def share_slack(weight: Floats, least_mw: Floats, most_mw: Floats, total_mw: float) -> Floats:
    """Bisects for the one fraction of each unit's weight that, within its bounds, gives the total."""
    low, high = -1e3, 1e3
    for _ in range(60):
        fraction = (low + high) / 2
        due_mw: Floats = np.clip(fraction * weight, least_mw, most_mw)
        low, high = (fraction, high) if due_mw.sum() < total_mw else (low, fraction)
    return due_mw


def _check_island(state: State, buses: Mask, rules: Rules) -> None:
    """Its reference and its slack."""
    case, gen, at = state.case, state.case.gen, state.case.positions(state.case.gen["bus"])
    rows, running = np.arange(len(at)) + 1, _running(state) & buses[at]
    taker = at[reference_unit(case, running)]
    reference = np.append(np.flatnonzero(buses & (case.bus["type"] == REFERENCE)), taker)[0]
    turn = np.angle(state.voltage[reference] * np.exp(-1j * np.radians(case.bus["va"][reference])))
    expect(abs(turn) < ANGLE_TOLERANCE_RAD, "the reference bus is not at its angle in the case")
    moved_mw = running * (state.output_mva.real - gen["pg"])
    if not rules.shared_slack:
        expect_all(
            ((at == taker) & (gen["terminal"] == 0)) | (abs(moved_mw) < state.tolerance_mva),
            rows,
            "units took slack that is not theirs",
        )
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
