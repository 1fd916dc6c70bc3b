"""Limits on flows, from the sets that a file states."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.model import AFTER_AN_OUTAGE_S, OUTAGES_ONLY, Model

GAUGE = ["branch", "end", "unit"]


def outage_duration(rating: Any, lasting: Any) -> Any:
    """For a rating that is meant for after an outage, beside the `lasting` one."""
    return np.where(np.asarray(rating) < np.asarray(lasting), OUTAGES_ONLY, AFTER_AN_OUTAGE_S)


def keep_strictest(model: Model) -> None:
    """Each row of `limit` has the `group` that states it, and all groups hold at once.

    The solver allows a flow if any limit of its gauge does. So for each duration the model gets the least of what the
    groups allow for that long. A group with only temporary limits adds to the others, and where there is no other,
    its lowest limit is the permanent one.
    """
    ladder = [*GAUGE, "group"]
    stated = model["limit"]
    is_sole = ~stated.duplicated(GAUGE, keep=False) & np.isinf(stated.duration_s) | (stated.duration_s == OUTAGES_ONLY)
    model.tables["limit"] = stated[is_sole].drop(columns="group").reset_index(drop=True)
    if is_sole.all():
        return
    rows = stated[~is_sole].groupby([*ladder, "duration_s"], as_index=False).value.min()
    is_whole = np.isinf(rows.groupby(ladder).duration_s.transform("max"))
    added = rows[~is_whole].drop(columns="group").merge(rows[is_whole][ladder].drop_duplicates(), how="left")
    lowest = added[added.group.isna()].assign(duration_s=np.inf)
    rows = pd.concat([rows[is_whole], added, lowest]).fillna({"group": ""})
    rows = rows.groupby([*ladder, "duration_s"], as_index=False).value.min()

    asked = rows[[*GAUGE, "duration_s"]].drop_duplicates().merge(rows, on=GAUGE, suffixes=("", "_stated"))
    allowed = asked[asked.duration_s_stated >= asked.duration_s].groupby([*GAUGE, "duration_s", "group"]).value.max()
    model.add("limit", **dict(allowed.groupby([*GAUGE, "duration_s"]).min().reset_index().items()))
