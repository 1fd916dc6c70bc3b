"""What an estimator could not assign to any load or unit. It comes and goes, so it is a reading of its bus."""

from __future__ import annotations

from typing import Any

import numpy as np

from tieline.importer.injections import add_loads
from tieline.importer.model import Model

POWERS = {"pd_mw": "p_mw", "qd_mvar": "q_mvar"}
"""By a bus's column, that of a load."""


def add_as_loads(model: Model, names: Any, buses: Any, mw: Any, mvar: Any) -> None:
    """So they count like any other while the file is read."""
    add_loads(model, names, "", buses, mw, mvar, True)
    model.mismatches |= set(names)


def move_to_buses(model: Model) -> None:
    if not model.mismatches:
        return
    is_mismatch = model["load"].name.isin(model.mismatches)
    rows = model["load"][is_mismatch]
    for column, own in POWERS.items():
        model["bus"][column] = np.bincount(rows.bus.to_numpy(int), rows[own].to_numpy(float), model.count("bus"))
    model.keep("load", ~is_mismatch)


def rows_for_mismatches(model: Model, later: Model) -> list[str]:
    """Of a snapshot against `model`. It states each bus that has one in either."""
    before, now = (each["bus"].set_index("name").reindex(columns=list(POWERS)).fillna(0.0) for each in (model, later))
    now = now[now.any(axis=1)].reindex(before.index, fill_value=0.0)
    stated = (before.any(axis=1) | now.any(axis=1)).to_numpy()
    if not stated.any():
        return []
    rows = zip(model.numbers("bus")[stated], now[stated].to_numpy().tolist(), strict=True)
    return [
        f"bus,{bus},{field},{value}" for bus, powers in rows for field, value in zip(("pd", "qd"), powers, strict=True)
    ]
