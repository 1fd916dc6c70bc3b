"""A later state of the same equipment, as a snapshot against the model."""

from __future__ import annotations

from dataclasses import replace
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.balance import ratios_and_factors
from tieline.importer.graph import joined_by
from tieline.importer.mismatches import POWERS, rows_for_mismatches
from tieline.importer.model import FAR_SHUNT, POOLED, SUPPLY, Model
from tieline.importer.open_ends import rows_for_open_ends
from tieline.importer.powsybl.details import SHARES

CIRCUIT = ["r_pu", "x_pu", "g_pu", "b_pu", "g_asym_pu", "b_asym_pu"]
"""These are equipment, unless they have changed with the branch's ratio or shift."""
FIELDS = {
    "switch": {"status": "status"},
    "load": {"p_mw": "p", "q_mvar": "q", "status": "status"} | {column: column for column in SHARES},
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
    "branch": {"status": "status", "p_mw": "p", "q_mvar": "q", "tap": "tap", "shift_deg": "shift"}
    | {"vm_pu": "vm", "pmin_mw": "pmin", "pmax_mw": "pmax"}
    | {column: column.removesuffix("_pu") for column in CIRCUIT},
    "tap": {"position": "position"},
    "limit": {"value": "value"},
}
"""By table and column, the snapshot's field. Any other column is equipment."""

ALWAYS_STATED = {("load", "p_mw"), ("load", "q_mvar"), ("gen", "pg_mw")}
START, REFERENCE = ["vm_pu", "va_deg"], ["reference", "reference_rank"]


def _equipment(model: Model, table: str, is_tapped: Any) -> pd.DataFrame:
    state = [*START, *REFERENCE, *POWERS] if table == "bus" else list(FIELDS.get(table, ()))
    rows = model.stated(table).drop(columns=state, errors="ignore")
    if table == "branch":
        # No snapshot states a far shunt. It moves no voltage, and only magnetising current follows a ratio.
        circuits = model[table].filter([*CIRCUIT, *FAR_SHUNT])
        rows = rows.drop(columns=["open_end", *FAR_SHUNT], errors="ignore").join(circuits[~is_tapped])
    if table == "gen":
        rows = rows.join(model[table][list(POOLED.values())])
    return rows


def changed_equipment(model: Model, later: Model) -> list[str]:
    """The tables with a difference that no snapshot can state, apart from the reference."""
    is_tapped = np.zeros(model.count("branch"), bool)
    if model.count("branch") == later.count("branch"):
        moved = {name for name, _ in model.far_ratios.items() ^ later.far_ratios.items()}
        is_tapped = ratios_and_factors(model)[0] != ratios_and_factors(later)[0]
        is_tapped |= model["branch"].name.isin(moved).to_numpy()

    def equipment(of: Model, table: str) -> pd.DataFrame:
        return _equipment(of, table, is_tapped)

    return [
        table
        for table in model.tables | later.tables
        if model.count(table) != later.count(table)
        or (model.count(table) and not equipment(model, table).equals(equipment(later, table)))
    ]


def _stated_reference(model: Model) -> pd.Series:
    return model["bus"].reference & (model["bus"].reference_rank == 0)


def has_moved_reference(model: Model, later: Model, slack: str) -> bool:
    """One that the importer chose follows the dispatch, and counts only where it decides who takes the slack."""
    stated, before, now = _stated_reference(later), model["bus"], later["bus"]
    if not stated.equals(_stated_reference(model)):
        return True
    # In CGMES and IIDM, which have a time, its angle is a result and no setting.
    if later.time is None and not before.va_deg[stated].equals(now.va_deg[stated]):
        return True
    if before[REFERENCE].equals(now[REFERENCE]):
        return False
    merged, units = joined_by(later, later["switch"].status), later["gen"]
    sharing_only_there = units.bus[units.status & (units.pg_mw <= 0)]
    at_either = merged[(before.reference | now.reference).to_numpy()]
    return slack == "reference" or bool(np.isin(merged[sharing_only_there], at_either).any())


def keep_start(earlier: Model, state: Model) -> None:
    """A steady state hypothesis has no voltages, and the solver starts best from some."""
    buses = state["bus"]
    if not buses.va_deg.any():
        known = earlier["bus"].drop_duplicates("name").set_index("name")[START].reindex(buses.name)
        buses[START] = known.reset_index(drop=True).fillna(buses[START])
        if state.time is None and (stated := _stated_reference(state)).any():
            buses["va_deg"] = (buses.va_deg - buses.va_deg[stated].iloc[0]).mask(stated, 0.0)


def snapshot_text(model: Model, later: Model) -> str:
    """A center's whole snapshot. The two must have the same equipment, but `later` may have open ends for links."""
    lines = ["table,element,field,value", *rows_for_mismatches(model, later)]
    if "open_end" in later["branch"]:
        lines += rows_for_open_ends(model, later["branch"].open_end)
        switches = later["switch"].set_index("name").reindex(model["switch"].name)
        later = replace(later, tables=later.tables | {"switch": switches})
    for table, fields in FIELDS.items():
        if not model.count(table):
            continue
        numbers, both = None, (model.stated(table), later.stated(table))
        for column in (column for column in fields if column in model[table]):
            before, now = (each[column].to_numpy(float) for each in both)
            stated = ~np.isnan(now) & ((before != now) | ((table, column) in ALWAYS_STATED))
            if "between_steps" in model[table] and column in ("g_mw", "b_mvar"):  # Unless it is stated, a move ends it.
                stated |= (np.abs(now) > 0) & (
                    both[0].between_steps & (both[0].position != both[1].position)
                ).to_numpy()
            if not stated.any():
                continue
            numbers = model.numbers(table) if numbers is None else numbers
            kind = "boundary" if table == "branch" and column in ("p_mw", "q_mvar", *SUPPLY) else table
            rows = zip(numbers[stated].tolist(), now[stated].tolist(), strict=True)
            lines += [f"{kind},{number},{fields[column]},{repr(value).removesuffix('.0')}" for number, value in rows]
    return "\n".join([*lines, "end,,,", ""])
