"""A UCTE node has a unit and a load whatever their power, but PowSyBl makes them only while it is not 0."""

from __future__ import annotations

import re

import numpy as np
import pandas as pd

from tieline.importer.injections import add_loads, add_units
from tieline.importer.model import NONE, Model

SUFFIXES = {"gen": "_generator", "load": "_load"}
AT_REST = {
    "gen": {"pg_mw": 0.0, "qg_mvar": 0.0, "regulates": False, "status": False},
    "load": {"p_mw": 0.0, "q_mvar": 0.0, "status": True},
}
CODE_LENGTH = 8


def _nodes(model: Model, table: str, names: pd.Series) -> pd.Series:
    """For those of the names that are of an idle element, its row of `bus`."""
    lacking = names[~names.isin(model[table].name)].astype(str)
    codes = lacking[lacking.str[CODE_LENGTH:] == SUFFIXES[table]].str[:CODE_LENGTH].str.strip()
    buses = model["bus"].name[model["bus"].name.isin(codes)]
    return codes.map(dict(zip(buses, buses.index, strict=True))).dropna().astype(int)


def _note_ready(model: Model, units: pd.Series, buses: pd.Series) -> None:
    model.ready |= set(units[model["bus"].by_output.to_numpy(bool)[buses]])


def add_listed_idle(model: Model, outages: bytes) -> None:
    """Adds those that an outage list names, at rest."""
    text = outages.decode("utf-8", "replace")
    for table, suffix in SUFFIXES.items():
        found = {text[each.start() - CODE_LENGTH : each.end()] for each in re.finditer(rf"{suffix}\b", text)}
        names = pd.Series(sorted(found), dtype=object)
        if (buses := _nodes(model, table, names)).empty:
            continue
        if table == "gen":
            add_units(model, names[buses.index], "", buses, False)
            _note_ready(model, names[buses.index], buses)
        else:
            add_loads(model, names[buses.index], "", buses, 0.0, 0.0, True)


def keep_idle(earlier: Model, model: Model) -> None:
    """Adds those of an earlier model, at rest and in their old rows, so that a snapshot can state them."""
    for table, powers in AT_REST.items():
        if (buses := _nodes(model, table, earlier[table].name)).empty:
            continue
        rows = earlier[table].loc[buses.index].assign(bus=buses, **powers)
        if table == "gen":
            rows["regulated_bus"] = buses.where(rows.regulated_bus != NONE, NONE)
            _note_ready(model, rows.name, buses)
        count = model.count(table)
        places = np.minimum(buses.index - np.arange(len(buses)), count)
        order = np.insert(np.arange(count), places, model.add(table, **dict(rows.items())))
        model.tables[table] = model[table].iloc[order].reset_index(drop=True)
        moved = np.append(np.argsort(order), NONE)
        for other in model.tables:
            if table in model.references(other):
                model[other][table] = moved[model[other][table].to_numpy(int)]
