"""A later state of the same equipment, as a snapshot against the model."""

from __future__ import annotations

import numpy as np
import pandas as pd

from tieline.importer.model import Model

FIELDS = {
    "switch": {"status": "status"},
    "load": {"p_mw": "p", "q_mvar": "q", "status": "status"},
    "shunt": {"g_mw": "g", "b_mvar": "b", "position": "position", "status": "status"},
    "gen": {
        "pg_mw": "pg",
        "qg_mvar": "qg",
        "pmin_mw": "pmin",
        "pmax_mw": "pmax",
        "qmin_mvar": "qmin",
        "qmax_mvar": "qmax",
        "vg_pu": "vg",
        "regulates": "regulates",
        "status": "status",
    },
    "branch": {"status": "status", "p_mw": "p", "q_mvar": "q"},
    "tap": {"position": "position"},
    "limit": {"value": "value"},
}
"""By table and column, the snapshot's field. Any other column is equipment."""

ALWAYS_STATED = {("load", "p_mw"), ("load", "q_mvar"), ("gen", "pg_mw")}
STARTING_POINT = ["vm_pu", "va_deg", "reference", "reference_rank"]


def _equipment(model: Model, table: str) -> pd.DataFrame:
    state = STARTING_POINT if table == "bus" else list(FIELDS.get(table, ()))
    return model[table].drop(columns=state, errors="ignore")


def changed_equipment(model: Model, later: Model) -> list[str]:
    """The tables with a difference that no snapshot can state."""
    return [
        table
        for table in model.tables | later.tables
        if model.count(table) != later.count(table)
        or (model.count(table) and not _equipment(model, table).equals(_equipment(later, table)))
    ]


def snapshot_text(model: Model, later: Model) -> str:
    """A center's whole snapshot. The two must have the same equipment."""
    lines = ["table,element,field,value"]
    for table, fields in FIELDS.items():
        if not model.count(table):
            continue
        numbers = None
        for column in (column for column in fields if column in model[table]):
            before, now = model[table][column].to_numpy(float), later[table][column].to_numpy(float)
            stated = ~np.isnan(now) & ((before != now) | ((table, column) in ALWAYS_STATED))
            if not stated.any():
                continue
            numbers = model.numbers(table) if numbers is None else numbers
            kind = "boundary" if table == "branch" and column != "status" else table
            rows = zip(numbers[stated].tolist(), now[stated].tolist(), strict=True)
            lines += [f"{kind},{number},{fields[column]},{repr(value).removesuffix('.0')}" for number, value in rows]
    return "\n".join([*lines, "end,,,", ""])
