"""Ratings of switches. A closed switch has no flow of its own, so a rated one gets a gauge: a branch of its name and of
no impedance, which stands in series with it and bears its limits."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.circuits import add_hidden_buses, add_impedances
from tieline.importer.graph import joined_by
from tieline.importer.limits import keep_strictest
from tieline.importer.model import Model
from tieline.importer.refusal import listed


def rate_switches(
    model: Model, switches: Any, value: Any, duration_s: Any = np.inf, unit: Any = "A", group: Any = ""
) -> None:
    """Notes the positive values for `add_gauges`."""
    rows = pd.DataFrame({"switch": switches, "unit": unit, "value": value, "duration_s": duration_s, "group": group})
    model.add("switch_limit", **dict(rows[rows.value > 0].items()))


def add_gauges(model: Model) -> None:
    """The last step of an import, so that all others see the buses that the switches make."""
    limits = model.tables.pop("switch_limit", pd.DataFrame())
    if limits.empty:
        return
    rated, gauge = np.unique(limits.switch.to_numpy(int), return_inverse=True)
    switches, first = model["switch"].loc[rated], model.count("branch")
    nodes = add_hidden_buses(model, switches.from_bus, switches.name + " gauge", reference=False, reference_rank=0)
    add_impedances(model, switches.name, switches.from_bus, nodes, np.zeros(len(nodes)), tap=1.0, status=True)
    model["switch"].loc[rated, "from_bus"] = nodes
    model.detailed, model.gauges = np.append(model.detailed, model.detailed[switches.from_bus]), len(rated)
    keep_strictest(own := Model({"limit": limits.drop(columns="switch").assign(branch=first + gauge, end="from")}))
    model.add("limit", **dict(own["limit"].items()))
    merged = joined_by(model, model["switch"].status)
    bypassed = switches.name[merged[switches.from_bus] == merged[nodes]]
    model.remarks += listed("rated switches that carry nothing here, since unrated ones bypass them", bypassed)
