"""The model's loads, shunts and units, with the defaults that every source shares."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.graph import joined_by
from tieline.importer.model import NONE, Model
from tieline.importer.refusal import listed

UNSTATED_PMAX_MW = 1e4
"""For a unit without a PMAX, since the slack is shared in proportion to it."""
SETPOINTS_PU = 0.5, 2.0
LEAST_RANGE_MVAR = 1.0
"""A unit with less holds no voltage. Exports give such a range to units that keep their stated output."""
FITTED_LOADS = "loads whose exponents became parts of constant power, current and impedance"
UNUSED_FACTORS = "units with a participation factor, which share the slack by their PMAX like all others"


def has_reactive_range(units: pd.DataFrame) -> pd.Series:
    """One whose curve stands in place of its limits has."""
    return ~(units.qmax_mvar - units.qmin_mvar < LEAST_RANGE_MVAR)


def shares_of_exponent(n: Any) -> tuple[Any, Any]:
    """Of current and impedance: the parabola with the slope and curvature of V^n at 1 pu, exact for 0, 1 and 2."""
    return n * (2 - n), n * (n - 1) / 2


def add_loads(
    model: Model, names: Any, labels: Any, bus: Any, p_mw: Any, q_mvar: Any, status: Any, **shares: Any
) -> None:
    constant = {"p_current": 0.0, "p_impedance": 0.0, "q_current": 0.0, "q_impedance": 0.0}
    model.add("load", name=names, label=labels, bus=bus, p_mw=p_mw, q_mvar=q_mvar, status=status, **constant | shares)


def add_units(model: Model, names: Any, labels: Any, bus: Any, status: Any, pg_mw: Any = 0.0, /, **stated: Any) -> Any:
    """Unless more is stated, a unit keeps its output: it holds no voltage, and a PMAX of 0 shares no slack."""
    fixed = {
        "pg_mw": pg_mw,
        "pmin_mw": 0.0,
        "pmax_mw": 0.0,
        "qg_mvar": 0.0,
        "qmin_mvar": -np.inf,
        "qmax_mvar": np.inf,
        "vg_pu": 1.0,
        "regulates": False,
        "regulated_bus": NONE,
        "key": 0.0,
        "slope_pu": 0.0,
        "compensator": False,
        "converter": False,
        "dc_end": False,
        "dc_line": NONE,
        "plant": 0,
        "pool": 0,
        "pooled_pmin_mw": 0.0,
        "pooled_pmax_mw": 0.0,
    }
    return model.add("gen", name=names, label=labels, bus=bus, status=status, **fixed | stated)


def active_ranges(mw: Any, low: Any, high: Any, is_on: Any, is_reference: Any, is_whole: bool) -> dict[str, Any]:
    """An infeed that states no PMAX keeps its output, unless it is the reference or no unit could take the slack."""
    is_stated = high < 1e30
    is_needed = is_whole and not (is_on & (is_reference | (is_stated & (mw > 0) & (high > low)))).any()
    keeps = ~is_stated & ~is_reference & (not is_needed)
    return {
        "pmin_mw": np.where(keeps, 0.0, np.where(low > -1e30, low, -np.inf)),
        "pmax_mw": np.where(keeps, 0.0, np.where(is_stated, high, np.maximum(mw, UNSTATED_PMAX_MW))),
    }


def voltage_regulation(model: Model, names: Any, own: Any, watched: Any, holds: Any, target_kv: Any) -> dict[str, Any]:
    setpoint = np.asarray(target_kv, dtype=float) / model["bus"].base_kv.to_numpy()[watched]
    regulates = holds & pd.Series(setpoint).between(*SETPOINTS_PU).to_numpy()
    model.remarks += listed("units with a senseless setpoint, which keep their Q", names[holds & ~regulates])
    return {
        "regulates": regulates,
        "regulated_bus": np.where(watched == own, NONE, watched),
        "vg_pu": np.where(regulates, setpoint, 1.0),
    }


def drop_shared_slopes(model: Model) -> None:
    """The solver has a slope only for a unit that regulates alone."""
    units = model["gen"]
    if not units.slope_pu.any():
        return
    merged, acts = joined_by(model, model["switch"].status), (units.status & units.regulates).to_numpy(bool)
    own, watched = merged[units.bus], merged[units.regulated_bus.where(units.regulated_bus != NONE, units.bus)]
    claimed = [*own[acts], *watched[acts & (watched != own)]]
    if model.count("dc_terminal"):
        claimed += [*merged[model["dc_terminal"].query("status and vm_pu > 0").bus]]
    is_shared = np.bincount(claimed, minlength=len(merged)) > 1
    lost = acts & (units.slope_pu != 0) & (is_shared[own] | is_shared[watched])
    model.remarks += listed("slopes of compensators that do not regulate alone, left out", units.name[lost])
    units.loc[lost, "slope_pu"] = 0.0


def add_dc_lines(
    model: Model, names: Any, labels: Any, buses: Any, sent: Any, received: Any, status: Any, **by_end: Any
) -> None:
    """`buses` and the further columns have each line's rectifier and then its inverter."""
    model.add(
        "dc_terminal",
        name=np.repeat(names, 2),
        label=np.repeat(labels, 2),
        bus=buses,
        from_end=np.tile([True, False], len(names)),
        p_mw=np.column_stack([np.subtract(0.0, sent), received]).ravel(),
        status=np.repeat(status, 2),
        loss0_mw=np.subtract(sent, received).repeat(2),
        **by_end,
    )


def add_converters_as_units(model: Model, names: Any, labels: Any, ends: pd.DataFrame, **stated: Any) -> None:
    """`ends` has the columns of DC terminals."""
    add_units(
        model,
        *(names, labels, ends.bus, ends.status, ends.p_mw),
        qg_mvar=ends.get("q_mvar", 0.0),
        qmin_mvar=ends.qmin_mvar,
        qmax_mvar=ends.qmax_mvar,
        regulates=ends.vm_pu > 0,
        vg_pu=ends.vm_pu.where(ends.vm_pu > 0, 1.0),
        converter=True,
        **stated,
    )


def add_lone_converters(model: Model, names: Any, is_live: Any) -> None:
    """Of the last DC terminals, the voltage source converters that are live give reactive power without their line."""
    ends = model["dc_terminal"].tail(len(names))
    alone = (is_live & ~ends.status.astype(bool) & ((ends.vm_pu > 0) | (ends.q_mvar != 0))).to_numpy()
    add_converters_as_units(
        model, names[alone], "", ends[alone].assign(status=True, p_mw=0.0), dc_line=ends.index[alone]
    )
    model.remarks += listed("converters whose DC line is off, taken as units of reactive power", names[alone])


def choose_reference(model: Model, stated_buses: Any, is_alone: bool = False) -> None:
    """Without a stated bus the largest unit gives the angle, with a rank that yields to a neighbour's stated one."""
    buses, units = model["bus"], model["gen"]
    running = units[units.status]
    # Every unit at a reference bus shares the slack, also one that would not otherwise.
    merged = joined_by(model, model["switch"].status)[running.bus]
    running = running.assign(produces=(running.pg_mw > 0).groupby(merged).transform("all"))
    running = running.assign(has_range=running.pmax_mw > running.pmin_mw, turns=~running.converter)
    running = running.assign(regulates=running.regulates & has_reactive_range(running))
    chosen = running.bus[running.bus.isin(stated_buses)]
    rank = 0 if len(chosen) else 1
    if not len(chosen):
        if not is_alone and (model["branch"].to_bus == NONE).any():  # A neighbour may give the angle.
            running = running[running.produces]
        chosen = running.sort_values(["turns", "produces", "has_range", "regulates", "pmax_mw"], kind="stable").bus[-1:]
    buses["reference"] = buses.index.isin(chosen)
    buses["reference_rank"] = buses.reference * rank


def ensure_reference(model: Model, paired: frozenset[str]) -> None:
    """If no tie leads to a member, nobody else can take the slack."""
    ties = model["branch"][model["branch"].to_bus == NONE]
    if len(ties) and not model["bus"].reference.any():
        own, agreed = ({name.partition(" rank ")[0] for name in names} for names in (ties.boundary, paired))
        choose_reference(model, [], is_alone=own.isdisjoint(agreed))
