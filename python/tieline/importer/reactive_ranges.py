"""Units whose voltage control is on, though their limits leave them no reactive range."""

from __future__ import annotations

from typing import Any

import numpy as np

from tieline.importer.graph import joined_by
from tieline.importer.injections import LEAST_RANGE_MVAR, has_reactive_range
from tieline.importer.model import NONE, Model
from tieline.importer.refusal import listed


def settle_narrow_ranges(model: Model) -> None:
    """Such limits are either not stated, or mean that the unit keeps its stated output. It keeps its setpoint too, for
    a federation that ignores limits, unless it would so take a bus from a unit that can hold it."""
    units, buses = model["gen"], model["bus"]
    _flatten_closed_curves(model)
    is_machine = ~(units.compensator | units.converter).to_numpy(bool)
    is_narrow = is_machine & (units.regulates & ~has_reactive_range(units)).to_numpy(bool)
    if not is_narrow.any():
        return
    merged, is_own = joined_by(model, model["switch"].status), model.is_own(units.bus)
    watched = units.regulated_bus.where(units.regulated_bus != NONE, units.bus)
    own, held = merged[units.bus], merged[watched]

    def are_claimed(holds: Any) -> Any:
        claimed = [*own[holds], *held[holds]]
        if model.count("dc_terminal"):
            claimed += [*merged[model["dc_terminal"].query("vm_pu > 0").bus]]
        return np.isin(own, claimed) | np.isin(held, claimed)

    holds, is_zero = units.regulates.to_numpy(bool), ((units.qmin_mvar == 0) & (units.qmax_mvar == 0)).to_numpy()
    could_tell = is_machine & (holds | ~(np.isinf(units.qmin_mvar) & np.isinf(units.qmax_mvar)))
    is_swing = np.isin(own, merged[buses.reference & (buses.reference_rank == 0)])
    is_source = units.name.isin(model.external_grids) | (
        is_swing & ~are_claimed(holds & ~is_narrow & units.status.to_numpy(bool))
    )
    is_at_home = buses.area.to_numpy()[units.bus] == buses.area.to_numpy()[watched]
    is_unstated = is_narrow & is_at_home & is_zero & (is_source.to_numpy() | is_zero[could_tell].all())
    units.loc[is_unstated, ["qmin_mvar", "qmax_mvar"]] = -np.inf, np.inf

    is_fixed = is_narrow & ~is_unstated
    yields = is_fixed & (are_claimed(holds & ~is_fixed) | ~is_at_home)
    units.loc[yields, ["regulates", "vg_pu"]] = False, 1.0
    for column in ("qmin_mvar", "qmax_mvar"):
        units[column] = units[column].mask(is_fixed & ~yields, units.qg_mvar)
    model.remarks += [
        *listed("units whose reactive limits of 0 and 0 are taken as none", units.name[is_unstated & is_own]),
        *listed(
            f"units with a reactive range under {LEAST_RANGE_MVAR:g} MVAr, which keep their Q and not their setpoint",
            units.name[is_fixed & is_own],
        ),
    ]


def _flatten_closed_curves(model: Model) -> None:
    """A curve that has no range at any output says no more than two limits do."""
    if not model.count("curve"):
        return
    points, units = model["curve"], model["gen"]
    is_closed = ~has_reactive_range(points).groupby(points.gen).transform("any")
    edges = points[is_closed].groupby("gen")[["qmin_mvar", "qmax_mvar"]].mean()
    units.loc[edges.index, edges.columns] = edges
    model.keep("curve", ~is_closed)
