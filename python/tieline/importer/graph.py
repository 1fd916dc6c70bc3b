"""Which nodes hang together."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tieline.importer.model import Model


def components(count: int, one_end: Any, other_end: Any) -> Any:
    """A label for each node. Labels count from 0, in the order of their first nodes."""
    ends = np.asarray(one_end, dtype=int), np.asarray(other_end, dtype=int)
    return connected_components(coo_array((np.ones(len(ends[0])), ends), (count, count)), directed=False)[1]


def joined_by(model: Model, switches: Any) -> Any:
    """The components of the model's buses under a selection of its switches."""
    chosen = model["switch"][switches]
    return components(model.count("bus"), chosen.from_bus, chosen.to_bus)


def parts_within(model: Model, within: Any, is_live: bool = True) -> Any:
    """By bus, its part of the network among the buses `within`. With `is_live`, only what is closed joins."""
    is_open = np.append(within & (model["bus"].status.to_numpy(bool) | (not is_live)), False)
    links = np.vstack([model[table][["from_bus", "to_bus", "status"]].to_numpy(int) for table in ("branch", "switch")])
    conducts = is_open[links[:, :2]].all(axis=1) & ((links[:, 2] > 0) | (not is_live))
    return components(model.count("bus"), *links[conducts, :2].T)


def cut_off_bays(model: Model) -> Any:
    """By bus, whether closed switches join it to nothing but bays."""
    merged = joined_by(model, model["switch"].status)
    return ~np.isin(merged, merged[~model["bus"].bay.to_numpy(bool)])


def spread(values: Any, one_end: Any, other_end: Any) -> Any:
    """Each NaN takes the value of the nearest node that has one, if any does."""
    values = np.array(values, dtype=float)
    here, there = np.append(one_end, other_end).astype(int), np.append(other_end, one_end).astype(int)
    while (takes := np.isnan(values[here]) & ~np.isnan(values[there])).any():
        np.fmin.at(values, here[takes], values[there[takes]])
    return values


def areas_of(owners: Any, switches: tuple[Any, Any], branches: tuple[Any, Any]) -> Any:
    """Numbers the owners from 1, in order. A node without one, such as a line's tee, goes with its neighbours."""
    numbers = pd.factorize(owners, sort=True)[0] + 1
    joined = components(len(numbers), *switches)
    known = pd.Series(np.where(numbers > 0, numbers, np.nan)).groupby(joined).min()
    nearest = spread(known, joined[branches[0]], joined[branches[1]])[joined]
    return np.where(numbers > 0, numbers, np.nan_to_num(nearest, nan=1)).astype(int)
