"""Which nodes hang together."""

from __future__ import annotations

from typing import Any

import numpy as np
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
