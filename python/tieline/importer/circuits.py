"""Branches in ohms and siemens, with a status for each end, until `finish_branches` gives them the model's form.

Such a branch is an ideal transformer of the ratio rho at its from end, then a pi section. With kv1 and kv2 for the
nominal voltages, that is a tap of kv2 / (rho kv1), before the same section in per unit of kv2.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.model import BASE_MVA, NONE, Model

ENDS = "from", "to"


def complex_of(table: pd.DataFrame, real: str, imaginary: str) -> Any:
    return table[real].to_numpy(float) + 1j * table[imaginary].to_numpy(float)


def add_hidden_buses(model: Model, beside: Any, names: Any, **changes: Any) -> Any:
    """Further buses without limits, in the same voltage levels and areas."""
    rows = model["bus"].iloc[beside]
    fresh = {"name": names, "label": "", "vmin_pu": 0.0, "vmax_pu": 0.0, "busbar": False, "hidden": True} | changes
    return model.add("bus", **({column: rows[column] for column in rows} | fresh))


def add_branches(
    model: Model,
    names: Any,
    labels: Any,
    buses: Sequence[Any],
    closed: Sequence[Any],
    ohms: Any,
    siemens: Sequence[Any] = (0j, 0j),
    rho: Any = 1.0,
    transformer: Any = NONE,
) -> Any:
    ends = {
        f"{end}_{column}": value
        for column, values in (("bus", buses), ("closed", closed), ("siemens", siemens))
        for end, value in zip(ENDS, values, strict=True)
    }
    return model.add("branch", name=names, label=labels, **ends, ohms=ohms, rho=rho, transformer=transformer)


def add_two_windings(model: Model, names: Any, table: pd.DataFrame, buses: Sequence[Any], closed: Sequence[Any]) -> Any:
    """`table` has the columns of PowSyBl's."""
    ohms, siemens = complex_of(table, "r", "x"), complex_of(table, "g", "b")
    return add_branches(model, names, table.name, buses, closed, ohms, (siemens, 0j), table.rated_u2 / table.rated_u1)


def add_three_windings(
    model: Model, names: Any, table: pd.DataFrame, buses: Sequence[Any], closed: Sequence[Any]
) -> list[Any]:
    """Likewise. Gives the branches of each winding, which run to the star point."""
    whole = model.add("transformer", name=names, label=table.name)
    # The star point is stated on the first winding's side, so that its voltage is near 1 pu whatever rated_u0 is.
    star_kv = model["bus"].base_kv.to_numpy()[buses[0]] * table.rated_u0 / table.rated_u1
    star, is_fed = add_hidden_buses(model, buses[0], names + " star", base_kv=star_kv), np.any(closed, axis=0)
    return [
        add_branches(
            model,
            names + f" winding {side}",
            table.name,
            (buses[side - 1], star),
            (closed[side - 1], is_fed),
            complex_of(table, f"r{side}", f"x{side}"),
            (complex_of(table, f"g{side}", f"b{side}"), 0j),
            table.rated_u0 / table[f"rated_u{side}"],
            whole,
        )
        for side in (1, 2, 3)
    ]


def finish_branches(model: Model) -> None:
    """A branch that is open at one end gets a node and an open switch there, and so keeps its charging."""
    rows = model["branch"]
    is_tie = (rows.to_bus == NONE).to_numpy()
    closed = [rows[f"{end}_closed"].to_numpy(bool) for end in ENDS]
    for side, end in enumerate(ENDS):
        hangs = ~closed[side] & closed[1 - side] & ~is_tie
        names, buses = rows.name[hangs] + f" end {side + 1}", rows[f"{end}_bus"][hangs]
        rows.loc[hangs, f"{end}_bus"] = nodes = add_hidden_buses(model, buses, names)
        model.add("switch", name=names, label="", from_bus=buses, to_bus=nodes, status=False, kind="link")

    kv = model["bus"].base_kv.to_numpy()
    other_kv = np.where(is_tie, rows.get("base_kv", np.nan), kv[rows.to_bus])
    base_ohms = other_kv**2 / BASE_MVA
    impedance = rows.ohms.to_numpy(complex) / base_ohms
    near, far = (rows[f"{end}_siemens"].to_numpy(complex) * base_ohms for end in ENDS)
    model.tables["branch"] = rows.assign(
        r_pu=impedance.real,
        x_pu=impedance.imag,
        g_pu=2 * near.real,
        b_pu=2 * near.imag,
        g_asym_pu=2 * (far - near).real,
        b_asym_pu=2 * (far - near).imag,
        tap=other_kv / (rows.rho * kv[rows.from_bus]),
        shift_deg=0.0,
        status=closed[0] | (closed[1] & ~is_tie),
    ).drop(columns=["ohms", "rho", "from_closed", "to_closed", "from_siemens", "to_siemens"])


def add_impedances(model: Model, names: Any, one: Any, other: Any, impedance_pu: Any, tap: Any, status: Any) -> None:
    """In the model's form, and so after `finish_branches`."""
    zeros = dict.fromkeys(("g_pu", "b_pu", "g_asym_pu", "b_asym_pu", "shift_deg"), 0.0)
    series = {"r_pu": impedance_pu.real, "x_pu": impedance_pu.imag, "tap": tap, "transformer": NONE}
    model.add("branch", name=names, label="", from_bus=one, to_bus=other, status=status, **series, **zeros)


def tap_steps(steps: pd.DataFrame) -> pd.DataFrame:
    """PowSyBl's table of steps, in the model's columns."""
    factors = {f"{part}_factor": 1 + steps[part] / 100 for part in "rxgb"}
    turns = {"ratio": 1 / steps.rho, "shift_deg": 0.0 - steps.get("alpha", 0.0)}
    return pd.DataFrame({"position": steps.index.get_level_values(1)} | turns | factors)
