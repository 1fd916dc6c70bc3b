"""Whether the file's own voltages balance the model. Where they do not, something may have been misread."""

from __future__ import annotations

from typing import Any

import numpy as np

from tieline.importer.graph import joined_by
from tieline.importer.model import BASE_MVA, NONE, Model
from tieline.importer.refusal import listed

TOLERANCE_MVA = 2.0
ROUNDING_PU = 1e-4
"""Of a stored voltage. Across a short branch it makes a large flow."""
SOLVED_SHARE = 0.6
"""Where fewer of the buses balance, the file holds no solution and shows nothing."""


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
    return model["bus"].hidden.to_numpy(bool) | is_stub[merged]


def _drawn(model: Model, voltage: Any) -> tuple[Any, Any, Any]:
    """By node: the power that leaves it, the admittance of its branches, and whether a far end's voltage is unknown."""
    drawn, stiffness, unsure = consumed(model, voltage), np.zeros(len(voltage)), _guessed(model)
    rows, (ratio, factor) = model["branch"], ratios_and_factors(model)
    one, other = rows.from_bus.to_numpy(), rows.to_bus.to_numpy()
    impedance = (rows.r_pu * factor["r"] + 1j * rows.x_pu * factor["x"]).to_numpy()
    blind = rows.status.to_numpy(bool) & ((other == NONE) | (impedance == 0) | unsure[one] | unsure[other])
    unsure[one[blind]] = unsure[other[blind & (other != NONE)]] = True
    live = rows.status.to_numpy(bool) & ~blind
    series = np.divide(1, impedance, out=np.zeros_like(impedance), where=live)
    near, far = voltage[one] / ratio, voltage[other]
    for node, here, there, is_far in ((one, near, far, 0), (other, far, near, 1)):
        g, b = ((rows[f"{part}_pu"] + is_far * rows[f"{part}_asym_pu"]).to_numpy() * factor[part] for part in "gb")
        np.add.at(drawn, node, live * BASE_MVA * here * np.conj(series * (here - there) + (g + 1j * b) / 2 * here))
        np.add.at(stiffness, node, np.abs(series))
    for table in ("gen", "dc_terminal"):  # A schedule need not be what was solved.
        if model.count(table):
            unsure[model[table].bus[model[table].status.astype(bool)]] = True
    return drawn, stiffness, unsure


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


def unbalanced_buses(model: Model) -> list[str]:
    buses = model["bus"]
    drawn, stiffness, unsure = _drawn(model, (buses.vm_pu * np.exp(1j * np.radians(buses.va_deg))).to_numpy())
    merged = joined_by(model, model["switch"].status)
    mismatch = np.abs(np.bincount(merged, drawn.real) + 1j * np.bincount(merged, drawn.imag))
    admittance = np.bincount(merged, stiffness)
    judged = (np.bincount(merged, unsure | ~buses.status) == 0) & (admittance > 0)
    wrong = np.flatnonzero(judged & (mismatch > TOLERANCE_MVA + ROUNDING_PU * BASE_MVA * admittance))
    if not buses.va_deg.any() or len(wrong) > (1 - SOLVED_SHARE) * judged.sum():
        return []
    names = buses.name.to_numpy()[np.unique(merged, return_index=True)[1]]
    worst_first = (f"{names[bus]} by {mismatch[bus]:.0f} MVA" for bus in wrong[np.argsort(-mismatch[wrong])])
    return listed(
        "buses that the file's own voltages do not balance, so they are stale or something is misread", worst_first
    )
