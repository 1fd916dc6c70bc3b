"""Impedance correction tables, which PowSyBl passes over. The factor at a winding's present ratio or angle goes into
the transformer's record."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.raw_case import Case
from tieline.importer.raw_controls import MOVES_ANGLE

PAIRS = "1_2", "2_3", "3_1"
RATIOS_IN_KV, ON_SYSTEM_BASE, AS_LOAD_LOSS = 2, 1, 3
"""A value of CW, and two of CZ."""


def correct_impedances(case: Case) -> None:
    rows, points = case["transformer"], case["impcor"]
    points = points.assign(factor=points.refact + 1j * points.imfact).sort_values("tap", kind="stable")
    tables = dict(list(points[points.factor != 0].groupby("itable")))
    corrected, beyond = [], []
    for index, row in rows[(rows.tab1 != 0) | ((rows.kbus != 0) & rows[["tab2", "tab3"]].any(axis=1))].iterrows():
        factors = np.array([_factor(row, side, tables) for side in ("123" if row.kbus else "1")])
        if np.isnan(factors).any() or row.cz == AS_LOAD_LOSS or (row.kbus and row.zcod):
            beyond.append(index)
            continue
        for pair, impedance in zip(PAIRS, _corrected(row, factors), strict=False):
            rows.loc[index, [f"r{pair}", f"x{pair}"]] = impedance.real, impedance.imag
        corrected.append(index)
    case.refuse("impedance corrections with CW 2, CZ 3 or ZCOD 1, or without a table", rows.loc[beyond])
    case.remark("transformers whose impedance correction is that of the present position", rows.loc[corrected])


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


def _corrected(row: pd.Series, factors: Any) -> Any:
    """The impedances between the buses. With three windings, each factor is for that winding's branch of the star."""
    between = np.array([complex(row[f"r{pair}"], row[f"x{pair}"]) for pair in PAIRS])
    if not row.kbus:
        return between[:1] * factors
    bases = np.ones(3) if row.cz == ON_SYSTEM_BASE else np.array([row[f"sbase{pair}"] for pair in PAIRS])
    between /= bases
    star = (between.sum() / 2 - np.roll(between, -1)) * factors
    return (star + np.roll(star, -1)) * bases
