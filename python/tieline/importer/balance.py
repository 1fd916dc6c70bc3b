"""Whether the file's own voltages balance the model. Where they do not, they are no solution of this state, or
something is misread."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.graph import joined_by, parts_within
from tieline.importer.model import BASE_MVA, NONE, Model
from tieline.importer.refusal import listed
from tieline.importer.stated_voltages import are_unsolved

TOLERANCE_MVA, TOLERANCE_OF_LOAD = 2.0, 0.01
"""The second is of the whole network's load, and counts if that is less."""
ROUNDING_PU = 1e-4
"""Of a stored voltage. Across a short branch it makes a large flow."""
JUMPER_PU = 1e-3
"""Across a shorter branch the voltages hardly tell the flow: they are rounded, or a solver has merged its ends."""
TOLERANCE_OF_MW, TOLERANCE_OF_MVAR = 0.03, 0.15
"""Of the MVA that pass through a bus. A smaller mismatch is listed, but changes those by only a few percent."""
IDLE_MW = 0.1
"""An open line loses no more."""
SLACK_SHARE = 0.1
"""Of its PMAX, if that is not far above its bus's power: so far a unit that shares the slack may be off schedule."""
SOLVED_SHARE = 0.6
"""Where less of the power balances, the file holds no solution."""


def ratios_and_factors(model: Model) -> tuple[Any, dict[str, Any]]:
    """By branch, the complex ratio at the taps' positions, and the factor there of r, x, g and b."""
    branches = model["branch"]
    ratio = (branches.tap * np.exp(1j * np.radians(branches.shift_deg))).to_numpy(complex)
    factors = {part: np.ones(len(branches)) for part in "rxgb"}
    if model.count("tap"):
        taps, steps = model["tap"], model["tap_step"]
        now = steps[steps.position == taps.position.to_numpy()[steps.tap]]
        rows = taps.branch.to_numpy()[now.tap]
        np.multiply.at(ratio, rows, (now.ratio * np.exp(1j * np.radians(now.shift_deg))).to_numpy())
        for part, factor in factors.items():
            np.multiply.at(factor, rows, now[f"{part}_factor"].to_numpy())
    return ratio, factors


def _guessed(model: Model) -> Any:
    """By node, whether the file has no voltage for it: it is hidden, or the open end of a branch."""
    merged, rows = joined_by(model, model["switch"].status), model["branch"]
    terminals = np.concatenate(
        [rows.from_bus, rows.to_bus[rows.to_bus != NONE], *(model[t].bus for t in ("load", "gen", "shunt"))]
    )
    is_stub = np.bincount(merged[terminals.astype(int)], minlength=len(merged)) <= 1
    return model["bus"].hidden.to_numpy(bool) | is_stub[merged] | are_unsolved(model)


def _into_branches(model: Model, voltage: Any) -> tuple[Any, Any, Any, Any]:
    """By node: the power that its branches take, the sum of those flows' sizes, their admittance, and whether a flow
    is unknown."""
    drawn, unsure = np.zeros(len(voltage), complex), _guessed(model)
    passing, stiffness = np.zeros((2, len(voltage)))
    rows, (ratio, factor) = model["branch"], ratios_and_factors(model)
    one, other = rows.from_bus.to_numpy(), rows.to_bus.to_numpy()
    impedance = (rows.r_pu * factor["r"] + 1j * rows.x_pu * factor["x"]).to_numpy()
    is_on = model["bus"].status.to_numpy(bool)
    closed = rows.status.to_numpy(bool) & is_on[one] & (is_on[other] | (other == NONE))
    is_merged = (impedance == 0) | ((np.abs(impedance) <= JUMPER_PU) & (voltage[one] == voltage[other]))
    blind = closed & ((other == NONE) | is_merged | unsure[one] | unsure[other])
    unsure[one[blind]] = unsure[other[blind & (other != NONE)]] = True
    live = closed & ~blind
    series = np.divide(1, impedance, out=np.zeros_like(impedance), where=live)
    near, far = voltage[one] / ratio, voltage[other]
    for node, here, there, is_far in ((one, near, far, 0), (other, far, near, 1)):
        g, b = ((rows[f"{part}_pu"] + is_far * rows[f"{part}_asym_pu"]).to_numpy() * factor[part] for part in "gb")
        flow = live * BASE_MVA * here * np.conj(series * (here - there) + (g + 1j * b) / 2 * here)
        for sums, values in ((drawn, flow), (passing, np.abs(flow)), (stiffness, np.abs(series))):
            np.add.at(sums, node, values)
    return drawn, passing, stiffness, unsure


def consumed(model: Model, voltage: Any) -> Any:
    """By node, the power that its loads and shunts take."""
    drawn = np.zeros(len(voltage), complex)
    loads = model["load"][model["load"].status.astype(bool)]
    at = np.abs(voltage[loads.bus])
    for part, power in (("p", loads.p_mw), ("q", 1j * loads.q_mvar)):
        share = 1 + loads[f"{part}_current"] * (at - 1) + loads[f"{part}_impedance"] * (at**2 - 1)
        np.add.at(drawn, loads.bus.to_numpy(), (power * share).to_numpy())
    shunts = model["shunt"]
    own = shunts.reindex(columns=["g_mw", "b_mvar"]).fillna(0)
    admittance = (own.g_mw - 1j * own.b_mvar).to_numpy(complex)
    if model.count("shunt_step"):
        steps = model["shunt_step"]
        now = steps[steps.position == shunts.position.to_numpy()[steps.shunt]]
        admittance[now.shunt] += (now.g_mw - 1j * now.b_mvar).to_numpy()
    np.add.at(
        drawn, shunts.bus.to_numpy(), shunts.status.to_numpy(bool) * admittance * np.abs(voltage[shunts.bus]) ** 2
    )
    return drawn


def _are_dead(model: Model) -> Any:
    """By node, whether nothing could feed its island. Exports leave such nodes with any voltage."""
    part, units = parts_within(model, np.ones(model.count("bus"), bool)), model["gen"]
    ties = model["branch"][(model["branch"].to_bus == NONE) & model["branch"].status.astype(bool)]
    return ~np.isin(part, part[[*units.bus[units.status.astype(bool)], *ties.from_bus]])


def _are_unmodelled(model: Model) -> Any:
    """By node, whether the model lacks some of its power, or has only an estimate of it."""
    found, units = model["bus"].name.isin(model.unmodelled_buses).to_numpy(), model["gen"]
    found[units.bus[(units.converter & units.status).astype(bool)].to_numpy(int)] = True
    if model.count("dc_terminal"):
        found[model["dc_terminal"].bus[model["dc_terminal"].status.astype(bool)]] = True
    return found


def _is_flat(model: Model) -> bool:
    """A flat start keeps the swing bus's angle, which is a setting."""
    shown = model["bus"][~are_unsolved(model) & ~model["bus"].hidden]
    others = shown.va_deg[~shown.reference]
    return not shown.va_deg.any() or (len(others) > 1 and others.nunique() == 1)


class Balance:
    """Of each bus that closed switches make. P and Q are judged apart, each where the file tells what units make."""

    def __init__(self, model: Model, has_stale_voltages: bool = False) -> None:
        buses, units = model["bus"], model["gen"][model["gen"].status.astype(bool)]
        self._names, self._merged = buses.name.to_numpy(), joined_by(model, model["switch"].status)
        self._is_flat, self._is_stale, self.is_dead = _is_flat(model), has_stale_voltages, _are_dead(model)
        voltage = (buses.vm_pu * np.exp(1j * np.radians(buses.va_deg))).to_numpy()
        drawn, passing, stiffness, unsure = _into_branches(model, voltage)
        admittance = self._sum(stiffness).real
        is_sure = (self._sum(unsure | self.is_dead | _are_unmodelled(model)) == 0) & (admittance > 0)
        judges_p = is_sure & (self._sum(buses.reference.to_numpy(bool)[units.bus], units.bus) == 0)
        judges_q = is_sure & (self._sum(units.regulates, units.bus) == 0)
        used, made = self._sum(consumed(model, voltage)), self._sum(units.pg_mw + 1j * units.qg_mvar, units.bus)
        mismatch = self._sum(drawn) + used - made
        off_mw, off_mvar = np.abs(mismatch.real) * judges_p, np.abs(mismatch.imag) * judges_q

        power = (self._sum(passing).real + np.abs(used) + np.abs(made)) / 2
        pmax_mw = self._sum(units.pmax_mw.clip(0, 1e9).where(units.pmax_mw > units.pmin_mw, 0), units.bus).real
        slack = SLACK_SHARE * np.minimum(pmax_mw, np.maximum(3 * np.abs(made.real), power))
        close = min(TOLERANCE_MVA, TOLERANCE_OF_LOAD * np.abs(used).sum()) + ROUNDING_PU * BASE_MVA * admittance
        is_p_off = off_mw > close + slack + TOLERANCE_OF_MW * power
        is_off = is_p_off | (off_mvar > close + TOLERANCE_OF_MVAR * power)
        judged = power[judges_p | judges_q].sum()
        self._is_solved = power[is_off].sum() <= (1 - SOLVED_SHARE) * judged and (judged > 0 or not self._is_flat)
        self._is_firm = judges_p & (slack == 0)
        self._is_far_off, self._is_right = self._is_firm & is_p_off, self._is_firm & judges_q & ~is_off
        self._is_bare = self._sum(np.ones(len(units)), units.bus) + np.abs(used) == 0
        self._listed_mva = np.hypot(off_mw, off_mvar) * (np.hypot((off_mw - slack).clip(0), off_mvar) > close)

    def _sum(self, values: Any, nodes: Any = slice(None)) -> Any:
        sums = np.zeros(self._merged.max() + 1, complex)
        np.add.at(sums, self._merged[nodes], np.asarray(values, complex))
        return sums

    def are_false(self, branches: pd.DataFrame, far_nodes: Any, flow_mw: Any) -> Any:
        """By branch, whether the voltages give it a flow that cannot be trusted: they fail in the file as a whole, at
        an end, or beside an end that cannot be judged itself. The only branch of a bus answers to that bus alone."""
        ends = [self._merged[branches[end]] for end in ("from_bus", "to_bus")]
        one, other = (each[(branches.status & (branches.to_bus != NONE)).to_numpy(bool)] for each in ends)
        is_false = self._is_far_off.copy()
        for here, there in ((one, other), (other, one)):
            is_false[here[~self._is_firm[here] & self._is_far_off[there]]] = True
        is_leaf, far = np.bincount([*one, *other], minlength=len(is_false)) == 1, self._merged[far_nodes]
        hangs = np.any([is_leaf[each] & self._is_bare[each] for each in ends], axis=0) & (np.abs(flow_mw) < IDLE_MW)
        is_known = self.is_dead[far_nodes] | hangs | (is_leaf[far] & self._is_right[far] & (not self._is_stale))
        return ~is_known & (is_false[ends[0]] | is_false[ends[1]] | (self._is_stale or not self._is_solved))

    def remarks(self) -> list[str]:
        if self._is_flat:
            return []
        wrong = np.flatnonzero(self._listed_mva)
        names = self._names[np.unique(self._merged, return_index=True)[1]]
        worst_first = (
            f"{names[bus]} by {self._listed_mva[bus]:.0f} MVA" for bus in wrong[np.argsort(-self._listed_mva[wrong])]
        )
        return listed(
            "buses that the file's own voltages do not balance, so they are stale or something is misread", worst_first
        )
