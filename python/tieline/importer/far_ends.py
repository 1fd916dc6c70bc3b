"""The limits at the far end of a branch that is cut at its midpoint. The center judges them if no member does.

With z for the far half's impedance and y for the shunt at its end, the current there is 1 + yz times the current that
passes a shunt of y / (1 + yz) at the midpoint. So the model needs no more of that half, and its solution is the same.
"""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.model import FAR_SHUNT, Model


def far_limits(model: Model, is_abroad: Any, arrives: Any, turns: Any, rise: Any) -> pd.DataFrame:
    """Of whole branches, which get their far shunts. `turns` has the ratio of each one's voltages, and `rise` the
    midpoint's voltage over the far end's."""
    branches, limits = model["branch"], model["limit"][is_abroad]
    if limits.empty:
        return limits
    g_pu, b_pu = (branches[f"{part}_pu"] + ~arrives * branches[f"{part}_asym_pu"] for part in "gb")
    # A RAW transformer's small magnetising admittance follows its ratio, so each step would need a new model.
    is_tapped = branches.index.isin(model["tap"].branch if model.count("tap") else [])
    is_left_out = np.where(arrives, branches.name.str.match(r"T-\d+-\d+-"), is_tapped)
    shunt = np.where(branches.index.isin(limits.branch) & ~is_left_out, (g_pu + 1j * b_pu) / 2, 0)
    gain = 1 + shunt * (branches.r_pu + 1j * branches.x_pu).to_numpy() / 2
    if shunt.any():
        branches[FAR_SHUNT] = np.column_stack([(shunt / gain).real, (shunt / gain).imag]) + 0.0
    scale = np.where(limits.unit == "MW", 1, 1 / np.abs(gain)[limits.branch])
    scale *= np.where((limits.unit == "A") & arrives[limits.branch], turns[limits.branch], 1)
    scale *= np.where(limits.unit == "MVA", rise[limits.branch], 1)
    return limits.assign(end="to", value=limits.value * scale)
