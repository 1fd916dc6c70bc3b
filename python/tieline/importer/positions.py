"""An export may have two positions for a tap or a shunt: where its power flow began, and where that ended."""

from __future__ import annotations

from typing import Any

import numpy as np

from tieline.importer.model import Model
from tieline.importer.refusal import listed

SAME_POSITION = 1e-3


def present_positions(model: Model, names: Any, stated: Any, solved: Any, regulates: Any, ends: tuple[Any, Any]) -> Any:
    """The solved one is part of the file's state. But no power flow moves a device that does not regulate, or past the
    `ends` of its steps, so there it is left over from another state."""
    names, stated, solved = np.asarray(names), np.asarray(stated, float), np.asarray(solved, float)
    differs, nearest = np.abs(solved - stated) > SAME_POSITION, np.round(solved)
    low, high = (np.asarray(end, float) for end in ends)
    has_moved = differs & np.asarray(regulates, bool) & (nearest >= low) & (nearest <= high)
    model.remarks += listed("devices that the file's power flow has moved, taken as solved", names[has_moved])
    what = "devices whose solved position is left over from another state, taken at the stated one"
    model.remarks += listed(what, names[differs & ~has_moved])
    reached = np.where(np.abs(solved - nearest) > SAME_POSITION, np.clip(solved, low, high), nearest)
    return np.where(has_moved, reached, stated)
