"""The voltages that a file has, and the gaps among them."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.graph import joined_by
from tieline.importer.model import Model


def set_voltages(model: Model, state: pd.DataFrame, levels: Any) -> None:
    """A node without one takes that of its bus. Failing that it is unsolved, and starts at that of its level."""
    buses = model["bus"]
    state = state.where((state.vm_pu > 0) & np.isfinite(state).all(axis=1), axis=0)
    state = state.fillna(state.groupby(joined_by(model, model["switch"].status)).transform("first"))
    model.unsolved_buses = frozenset(buses.name[state.vm_pu.isna().to_numpy()])
    state = state.fillna(state.groupby(levels).transform("first"))
    buses[["vm_pu", "va_deg"]] = state.fillna({"vm_pu": 1.0, "va_deg": 0.0})


def are_unsolved(model: Model) -> Any:
    """By bus. A node that the importer has added goes with those that closed switches join it to."""
    merged = joined_by(model, model["switch"].status)
    return np.isin(merged, merged[model["bus"].name.isin(model.unsolved_buses)])
