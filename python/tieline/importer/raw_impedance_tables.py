"""Impedance correction tables, which PowSyBl passes over. The factor at a winding's present ratio or angle scales that
winding's branch in the model."""

from __future__ import annotations

import numpy as np
import pandas as pd

from tieline.importer.model import Model
from tieline.importer.raw_case import Case, rows_in
from tieline.importer.raw_controls import MOVES_ANGLE

RATIOS_IN_KV, AS_LOAD_LOSS = 2, 3
"""A value of CW, and one of CZ."""


def read_impedance_tables(case: Case) -> None:
    rows, points = case["transformer"], case["impcor"]
    points = points.assign(factor=points.refact + 1j * points.imfact).sort_values("tap", kind="stable")
    tables = dict(list(points[points.factor != 0].groupby("itable")))
    corrected, beyond = [], []
    for index, row in rows[(rows.tab1 != 0) | ((rows.kbus != 0) & rows[["tab2", "tab3"]].any(axis=1))].iterrows():
        factors = np.array([_factor(row, side, tables) for side in ("123" if row.kbus else "1")])
        if np.isnan(factors).any() or row.cz == AS_LOAD_LOSS or (row.kbus and row.zcod):
            beyond.append(index)
            continue
        names = [f"{row.title} winding {side}" for side in "123"] if row.kbus else [row.title]
        case.impedance_factors |= dict(zip(names, factors, strict=True))
        corrected.append(index)
    case.refuse("impedance corrections with CW 2, CZ 3 or ZCOD 1, or without a table", rows.loc[beyond])
    case.remark("transformers whose impedance correction is that of the present position", rows.loc[corrected])


def correct_impedances(case: Case, model: Model) -> None:
    if case.impedance_factors:
        branches, rows = model["branch"], rows_in(model, "branch", case.impedance_factors)
        impedance = (branches.r_pu + 1j * branches.x_pu).to_numpy()[rows] * list(case.impedance_factors.values())
        branches.loc[rows, "r_pu"], branches.loc[rows, "x_pu"] = impedance.real, impedance.imag


def _factor(row: pd.Series, side: str, tables: dict[float, pd.DataFrame]) -> complex:
    """NaN if the table is missing, or may be in kV."""
    if not row[f"tab{side}"]:
        return 1
    if (table := tables.get(row[f"tab{side}"])) is None:
        return np.nan
    by_angle = table.tap.min() < 0.5 or table.tap.max() > 1.5
    may_be_kv = table.tap.min() >= 0.5 and abs(row[f"cod{side}"]) not in MOVES_ANGLE
    if row.cw == RATIOS_IN_KV and (may_be_kv or not by_angle):
        return np.nan
    return complex(np.interp(row[f"ang{side}" if by_angle else f"windv{side}"], table.tap, table.factor))
