"""The flows that a file's own voltages give. They stand in for neighbours that are no members."""

from __future__ import annotations

from typing import Any

import numpy as np
from scipy.sparse import coo_array, identity
from scipy.sparse.linalg import spsolve

from tieline.importer.balance import JUMPER_PU, consumed, ratios_and_factors
from tieline.importer.graph import components, joined_by
from tieline.importer.model import BASE_MVA, NONE, Model
from tieline.importer.stated_voltages import are_unsolved

LEAST_IMPEDANCE_PU = 1e-7j
LEAK_PU = 1e-9
"""To earth, so that a node that nothing feeds has a voltage too."""


def _are_unstated(model: Model, merged: Any, branch_ends: Any) -> Any:
    """By merged bus, whether the file has no voltage for it: it is a star point, or the open end of a branch."""

    def count(nodes: Any) -> Any:
        return np.bincount(merged[np.asarray(nodes, int)], minlength=len(merged))

    opened = model["switch"][~model["switch"].status.astype(bool)]
    is_open_end = (count(branch_ends) == 1) & (count([*opened.from_bus, *opened.to_bus]) > 0)
    is_hidden = count(np.flatnonzero(~model["bus"].hidden)) == 0
    tables = [model[table] for table in ("load", "gen", "shunt", "dc_terminal") if model.count(table)]
    return (is_open_end | is_hidden) & (count([at for rows in tables for at in rows.bus[rows.status]]) == 0)


def _surplus(model: Model, voltage: Any) -> Any:
    """By node, the power that is left for its branches."""
    surplus = -consumed(model, voltage)
    for table, parts in (("gen", ["pg_mw", "qg_mvar"]), ("dc_terminal", ["p_mw", "q_mvar"])):
        if model.count(table):
            rows = model[table][model[table].status.astype(bool)]
            np.add.at(surplus, rows.bus.to_numpy(), rows.reindex(columns=parts).fillna(0).to_numpy(float) @ [1, 1j])
    return surplus


def _carried_out(surplus: Any, is_inside: Any, one: Any, other: Any, weight: Any) -> Any:
    """The flows of those branches that balance each of their ends that is inside."""
    branches, signs = np.tile(np.arange(len(one)), 2), np.repeat([1.0, -1.0], len(one))
    ends = np.append(one, other)
    nodes = np.unique(ends[is_inside[ends]])
    leaving = coo_array((signs, (branches, ends)), (len(one), len(surplus))).tocsc()[:, nodes]
    weighed = leaving.multiply(weight[:, None]).tocsc()
    return weighed @ spsolve((leaving.T @ weighed + LEAK_PU * identity(len(nodes))).tocsc(), surplus[nodes])


def _last_place(values: Any, least: int) -> float:
    """The value of the last decimal that they are written with."""
    fitting = (count for count in range(least, 10) if np.allclose(values, values.round(count), rtol=0, atol=1e-12))
    return 10.0 ** -next(fitting, 10)


def _are_live(model: Model) -> Any:
    rows, is_on = model["branch"], model["bus"].status.to_numpy(bool)
    return (rows.status & (rows.to_bus != NONE)).to_numpy(bool) & is_on[rows.from_bus] & is_on[rows.to_bus]


def lack_voltages(model: Model, inside: Any) -> tuple[Any, Any]:
    """By branch, whether its flow needs a voltage that the file lacks, and whether the center may feel that flow.

    The voltage of a star point or an open end follows from those of its neighbours, so a gap there counts too. An
    island with no voltage at all is dark, unless a unit makes power in it.
    """
    rows, live, merged = model["branch"], _are_live(model), joined_by(model, model["switch"].status)
    unstated = _are_unstated(model, merged, [*rows.from_bus[live], *rows.to_bus[live]])
    one, other, is_unsolved = merged[rows.from_bus], merged[rows.to_bus], are_unsolved(model)
    is_gap = np.isin(np.arange(len(merged)), merged[is_unsolved]) & ~unstated
    inner = live & unstated[one] & unstated[other]
    star = components(len(merged), one[inner], other[inner])
    beside_gap = star[np.concatenate([one[live & is_gap[other]], other[live & is_gap[one]]])]
    is_unknown = is_gap | (unstated & np.isin(star, beside_gap))
    is_spur = unstated & (np.bincount([*one[live], *other[live]], minlength=len(merged)) == 1)
    is_open_here = (is_spur[one] & inside[rows.from_bus]) | (is_spur[other] & inside[rows.to_bus])
    lacks = live & (is_unknown[one] | is_unknown[other])

    island, units = components(len(merged), one[live], other[live]), model["gen"]
    is_solved = ~is_unsolved & ~model["bus"].hidden.to_numpy(bool) & ~unstated[merged]
    sources = np.append(merged[is_solved], merged[units.bus[units.status & (units.pg_mw != 0)]])
    return lacks, lacks & np.isin(island[one], island[sources]) & ~is_open_here


def midpoint_flows(model: Model, inside: Any) -> tuple[Any, Any, Any]:
    """By branch, the power from its from end's half into the other, and the voltages at the ends of its impedance.
    `inside` marks the center's buses."""
    buses, rows, (ratio, factor) = model["bus"], model["branch"], ratios_and_factors(model)
    merged, live = joined_by(model, model["switch"].status), _are_live(model)
    one, other = merged[rows.from_bus], merged[rows.to_bus]
    unstated = _are_unstated(model, merged, [*rows.from_bus[live], *rows.to_bus[live]])

    impedance = (rows.r_pu * factor["r"] + 1j * rows.x_pu * factor["x"]).to_numpy()
    impedance = np.where((impedance == 0) & (unstated[one] | unstated[other]), LEAST_IMPEDANCE_PU, impedance)
    series = np.divide(1, impedance, out=np.zeros_like(impedance), where=live & (impedance != 0))
    near = series + live * (rows.g_pu * factor["g"] + 1j * rows.b_pu * factor["b"]).to_numpy() / 2
    far = near + live * (rows.g_asym_pu * factor["g"] + 1j * rows.b_asym_pu * factor["b"]).to_numpy() / 2

    voltage = np.zeros(len(merged), complex)
    stated = (buses.vm_pu * np.exp(1j * np.radians(buses.va_deg))).to_numpy()
    for nodes in (buses.hidden, ~buses.hidden):
        voltage[merged[nodes]] = stated[nodes]
    voltage[unstated] = 0
    if unstated.any():  # No current leaves the network there.
        entries = np.concatenate([near / np.abs(ratio) ** 2, -series / np.conj(ratio), -series / ratio, far])
        places = np.concatenate([one, one, other, other]), np.concatenate([one, other, one, other])
        admittance = coo_array((entries, places), (len(merged), len(merged))).tocsr()[unstated]
        among = admittance[:, unstated] + LEAK_PU * identity(unstated.sum())
        voltage[unstated] = spsolve(among.tocsc(), -(admittance @ voltage))
    start, end = voltage[one] / ratio, voltage[other]
    flow = BASE_MVA * (start + end) / 2 * np.conj(series * (start - end))

    jumpers = live & (np.abs(impedance) <= JUMPER_PU) & (one != other) & buses.va_deg.any()
    if (jumpers & (inside[rows.from_bus] != inside[rows.to_bus])).any():
        surplus, is_inside = np.zeros(len(merged), complex), np.isin(np.arange(len(merged)), merged[inside])
        np.add.at(surplus, merged, _surplus(model, voltage[merged]))
        np.subtract.at(surplus, one, BASE_MVA * start * np.conj(near * start - series * end))
        np.subtract.at(surplus, other, BASE_MVA * end * np.conj(far * end - series * start))
        weight = JUMPER_PU / np.maximum(np.abs(impedance[jumpers]), abs(LEAST_IMPEDANCE_PU))
        rest = _carried_out(surplus, is_inside, one[jumpers], other[jumpers], weight)
        shown = buses[~buses.hidden]
        rounding_pu = _last_place(shown.vm_pu, least=4) + np.radians(_last_place(shown.va_deg, least=2))
        doubt = np.where((start == end)[jumpers], np.inf, BASE_MVA * rounding_pu * weight / JUMPER_PU)
        flow[jumpers] += np.where(np.abs(rest) <= doubt, rest, 0)
    return flow, start, end
