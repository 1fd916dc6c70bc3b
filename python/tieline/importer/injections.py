"""The model's loads, shunts and units, with the defaults that every source shares."""

from __future__ import annotations

from typing import Any

import numpy as np

from tieline.importer.graph import joined_by
from tieline.importer.model import NONE, Model

UNSTATED_PMAX_MW = 1e4
"""For a unit without a PMAX, since the slack is shared in proportion to it."""


def add_loads(
    model: Model, names: Any, labels: Any, bus: Any, p_mw: Any, q_mvar: Any, status: Any, **shares: Any
) -> None:
    constant = {"p_current": 0.0, "p_impedance": 0.0, "q_current": 0.0, "q_impedance": 0.0}
    model.add("load", name=names, label=labels, bus=bus, p_mw=p_mw, q_mvar=q_mvar, status=status, **constant | shares)


def add_units(model: Model, names: Any, labels: Any, bus: Any, status: Any, pg_mw: Any = 0.0, **stated: Any) -> Any:
    """Unless more is stated, a unit keeps its output: it shares no slack and holds no voltage."""
    fixed = {
        "pg_mw": pg_mw,
        "pmin_mw": pg_mw,
        "pmax_mw": pg_mw,
        "qg_mvar": 0.0,
        "qmin_mvar": -np.inf,
        "qmax_mvar": np.inf,
        "vg_pu": 1.0,
        "regulates": False,
        "regulated_bus": NONE,
        "key": 0.0,
        "slope_pu": 0.0,
        "compensator": False,
    }
    return model.add("gen", name=names, label=labels, bus=bus, status=status, **fixed | stated)


def choose_reference(model: Model, stated_buses: Any) -> None:
    """Without a stated bus the largest unit gives the angle, with a rank that yields to a neighbour's stated one."""
    buses, units = model["bus"], model["gen"]
    running = units[units.status]
    # Every unit at a reference bus shares the slack, also one that would not otherwise.
    merged = joined_by(model, model["switch"].status)[running.bus]
    running = running.assign(produces=(running.pg_mw > 0).groupby(merged).transform("all"))
    chosen = running.bus[running.bus.isin(stated_buses)]
    rank = 0 if len(chosen) else 1
    if not len(chosen):
        chosen = running.sort_values(["produces", "regulates", "pmax_mw"], kind="stable").bus[-1:]
    buses["reference"] = buses.index.isin(chosen)
    buses["reference_rank"] = buses.reference * rank
