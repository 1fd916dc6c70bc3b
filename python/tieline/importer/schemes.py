"""Remedial action schemes, as rows of the model."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import pandas as pd

from tieline.importer.model import NONE, Model


@dataclass(frozen=True)
class Action:
    table: str
    element: str
    """Its name."""
    field: str
    value: float
    operation: str = "set"
    past_limits: bool = False


@dataclass(frozen=True)
class Scheme:
    name: str
    actions: Sequence[Action]
    watched_branch: int = NONE
    """Without one, it fires with the outages that list it."""
    end: str = "from"
    high: float = np.nan
    """In amperes."""


def add_schemes(model: Model, schemes: Sequence[Scheme]) -> None:
    if not schemes:
        return
    columns = {name: [getattr(each, name) for each in schemes] for name in ("name", "watched_branch", "end", "high")}
    rows = model.add("scheme", unit="A", **columns)
    actions = pd.DataFrame([action for each in schemes for action in each.actions])
    model.add("action", scheme=np.repeat(rows, [len(each.actions) for each in schemes]), **dict(actions.items()))
