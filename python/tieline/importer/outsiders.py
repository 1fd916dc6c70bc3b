"""What the networks behind a center's ties can give it. That counts only for ties to non-members, and only in an island
whose own units cannot carry it. docs/named-models.md has the meaning of the three columns."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.balance import ratios_and_factors
from tieline.importer.graph import parts_within
from tieline.importer.injections import SETPOINTS_PU, has_reactive_range
from tieline.importer.model import BASE_MVA, NONE, SUPPLY, Model
from tieline.importer.refusal import listed
from tieline.importer.stated_voltages import are_unsolved

FAR_END_ITERATIONS = 20
LEAST_HEADROOM, LEAST_HEADROOM_MW = 0.01, 0.1
"""The first is of the flow. A plant at its limit must not fall short by the rounding of the file's voltages."""
MOST_OF_SHARE = 2.5
"""Of unknown size, a point can take over from one like it, with the losses. More could hide a blackout."""
PLENTY_MW = 1e5
"""Stands for no limit, since a boundary without a `pmax_mw` is of unknown size."""


def _machines(model: Model, is_live: bool = True) -> pd.DataFrame:
    units = model["gen"]
    is_on = (units.status & model["bus"].status.to_numpy(bool)[units.bus]) | (not is_live)
    units = units[is_on & ~(units.compensator | units.converter).astype(bool)]
    at = model["bus"].iloc[units.bus]
    is_swing = (at.reference & (at.reference_rank == 0)).to_numpy(bool) if "reference" in at else False
    has_range = units.pmax_mw > units.pmin_mw.clip(lower=0)
    # A swing unit whose limits are not stated, or not kept, balances whatever comes.
    is_endless = is_swing & ((units.pmax_mw == 0) | (units.pg_mw > units.pmax_mw + LEAST_HEADROOM_MW))
    return units.assign(
        holds=units.regulates & has_reactive_range(units),
        moves=has_range | is_endless,
        up_mw=np.where(is_endless, np.inf, (units.pmax_mw - units.pg_mw).clip(lower=0).where(has_range, 0.0)),
        down_mw=np.where(is_endless, np.inf, (units.pg_mw - units.pmin_mw).clip(lower=0).where(has_range, 0.0)),
    )


def _by_part(part: Any, buses: Any, values: Any) -> Any:
    """By bus, the sum over its part."""
    return np.bincount(part[np.asarray(buses, int)], np.asarray(values, float), len(part))[part]


def reach_units(model: Model, within: Any, is_live: bool) -> Any:
    """By bus, whether a way through the buses `within` leads to a unit that can carry an island. With `is_live`, the
    way must be closed and the unit must run."""
    units = _machines(model, is_live)
    return (
        _by_part(parts_within(model, within, is_live), units.bus, (units.holds | units.moves) & within[units.bus]) > 0
    )


def lack_supply(model: Model, part: Any, infeed_buses: Any, infeed_mw: Any) -> tuple[Any, Any]:
    """By bus: whether its part's units cannot run it at all, and whether they could make less than those infeeds."""
    units = _machines(model)
    is_run = (_by_part(part, units.bus, units.holds) > 0) & (_by_part(part, units.bus, units.moves) > 0)
    most_mw = _by_part(part, units.bus, units.pg_mw + units.up_mw)
    return ~is_run, is_run & (most_mw < _by_part(part, infeed_buses, np.maximum(infeed_mw, 0)))


def _far_voltages(near: Any, impedance: Any, drawn_mva: Any, far_shunt: Any = 0j) -> Any:
    """Worked out from the flow, those of parallel jumpers agree despite the file's rounding."""
    far = near = np.where(near == 0, 1, near)
    for _ in range(FAR_END_ITERATIONS):
        far = near - impedance * (np.conj(drawn_mva / BASE_MVA / far) + far_shunt * far)
    return np.where(pd.Series(np.abs(far)).between(*SETPOINTS_PU), np.abs(far).round(12), 1)


def supplies_beyond_area(model: Model, inside: Any, cut: Any, near: Any, flow: Any) -> pd.DataFrame:
    """By branch that is `cut`, where the file has what lies beyond. `flow` leaves the center at the voltage `near`."""
    ties, units = model["branch"][cut], _machines(model)
    leaves = inside[ties.from_bus]
    own, far = np.where(leaves, ties.from_bus, ties.to_bus), np.where(leaves, ties.to_bus, ties.from_bus)
    home, abroad = parts_within(model, inside), parts_within(model, ~inside)
    is_live, given = ties.status.to_numpy(bool), -flow.real[cut]
    units = units[~inside[units.bus]]
    up, down = (_by_part(abroad, units.bus, mw)[far] for mw in (units.up_mw, units.down_mw))
    all_given, all_taken, count = (
        _by_part(abroad, far, each)[far] for each in (given.clip(min=0), (-given).clip(min=0), is_live)
    )
    least = LEAST_HEADROOM * (all_given + all_taken) + LEAST_HEADROOM_MW
    up, down = np.maximum(up, least), np.maximum(down, least)
    # Each tie is a unit of its own. So those to one network divide what it has, unless it has more than can be needed.
    loads = model["load"][model["load"].status.astype(bool)]
    need = (_by_part(home, loads.bus, loads.p_mw) + _by_part(home, own, (-given).clip(min=0)))[own] - all_taken
    most = np.where(all_given + up >= need, all_given + up, given.clip(min=0) + up / count.clip(min=1))

    can_feed = reach_units(model, ~inside, is_live=True)[far]
    live_homes = pd.Series(np.where(is_live, home[own], np.nan))
    by_flow = ~can_feed & (live_homes.groupby(abroad[far]).transform("nunique") > 1).to_numpy()  # It passes power on.
    voltage = _far_voltages(near[cut], (ties.r_pu + 1j * ties.x_pu).to_numpy() / 2, flow[cut])
    fixed = np.where(by_flow, 0.0, given)
    return pd.DataFrame(
        {
            "vm_pu": np.where(can_feed | by_flow, voltage, 0.0),
            "pmin_mw": np.where(can_feed, -all_taken - down, fixed).round(6) + 0.0,
            "pmax_mw": np.where(can_feed, np.where(np.isinf(most), PLENTY_MW, most), fixed).round(6) + 0.0,
        },
        ties.index,
    )


def needy_ties(model: Model, paired: frozenset[str] | None) -> tuple[Any, Any]:
    """By branch: the closed, unpaired ties of parts that their units cannot run, and those that feed small ones."""
    rows = model["branch"]
    is_tie = ((rows.to_bus == NONE) & rows.status).to_numpy(bool)
    if not is_tie.any():
        return is_tie, is_tie
    is_tie = is_tie & ~rows.boundary.isin(paired or ()).to_numpy()
    part, given = parts_within(model, np.ones(model.count("bus"), bool)), -rows.p_mw.to_numpy(float)
    is_pocket, is_fed = lack_supply(model, part, rows.from_bus[is_tie], given[is_tie])
    return is_tie & is_pocket[rows.from_bus], is_tie & is_fed[rows.from_bus] & (given > 0)


def _deliver_half(model: Model, is_needy: Any) -> Any:
    """By branch, whether it is one of those ties, delivers power, and they cover half of what its part lacks."""
    rows, loads, units = model["branch"], model["load"], model["gen"]
    part, given = parts_within(model, np.ones(model.count("bus"), bool)), np.where(is_needy, -rows.p_mw, 0.0)
    lack = _by_part(part, loads.bus, loads.p_mw * loads.status) - _by_part(part, units.bus, units.pg_mw * units.status)
    return (given > 0) & (2 * _by_part(part, rows.from_bus, given.clip(min=0)) >= lack)[rows.from_bus]


def _shares_of_need(model: Model, feeds: Any) -> Any:
    """By branch that `feeds`, its flow and a like share of what its part makes itself. The net flow alone can be near
    zero from the strongest network."""
    rows, loads, units = model["branch"], model["load"], model["gen"]
    part, given = parts_within(model, np.ones(model.count("bus"), bool)), np.where(feeds, -rows.p_mw, 0.0)
    made = _by_part(part, units.bus, units.pg_mw.clip(lower=0) * units.status)
    made -= _by_part(part, loads.bus, loads.p_mw.clip(upper=0) * loads.status)
    share = np.divide(given, _by_part(part, rows.from_bus, given)[rows.from_bus], out=np.zeros_like(given), where=feeds)
    return given + share * made[rows.from_bus]


def state_supplies_at_points(model: Model, has_stale_voltages: bool, paired: frozenset[str] | None) -> None:
    """For ties that end at boundary points, behind which the file has nothing. So their flows tell who feeds and how
    much, and the voltages are those that give each tie's own bus the file's."""
    rows = model["branch"]
    is_tie = (rows.to_bus == NONE).to_numpy()
    if not is_tie.any():
        return
    is_needy = np.any(needy_ties(model, paired), axis=0)
    feeds, drawn = _deliver_half(model, is_needy), (rows.p_mw + 1j * rows.q_mvar).fillna(0).to_numpy()
    near = model["bus"].vm_pu.to_numpy()[rows.from_bus] / np.abs(ratios_and_factors(model)[0])
    far_shunt = (rows.g_pu + rows.g_asym_pu + 1j * (rows.b_pu + rows.b_asym_pu)).to_numpy() / 2
    is_held = (rows.vm_pu > 0).to_numpy()
    is_stated = is_held | (~are_unsolved(model)[rows.from_bus] & (not has_stale_voltages))
    voltage = np.where(
        is_held, rows.vm_pu, _far_voltages(near, (rows.r_pu + 1j * rows.x_pu).to_numpy(), drawn, far_shunt)
    )
    has_voltage = feeds | (is_needy & is_stated)
    for column, value in (
        ("vm_pu", voltage),
        ("pmin_mw", np.where(feeds, -np.inf, 0.0)),
        ("pmax_mw", MOST_OF_SHARE * _shares_of_need(model, feeds)),
    ):
        rows[column] = np.where(is_tie, np.where(has_voltage, value, SUPPLY[column]), np.nan)
    what = "ties that may feed a part which its units cannot carry, at a guessed voltage since the file has none"
    model.remarks += listed(what, rows.name[is_needy & ~is_stated & (drawn.real != 0)])
