"""A cut branch's first half has its ratio, so both neighbours must take the same end for the first.

One file cannot tell which that is. The charter does, by the order of the buses in the boundary's name.
"""

from __future__ import annotations

import re
from collections.abc import Mapping
from typing import Any

import numpy as np

from tieline.importer.balance import ratios_and_factors
from tieline.importer.model import Model
from tieline.importer.refusal import listed
from tieline.importer.tap_moves import SCALED


def from_the_other_end(name: str) -> str:
    return re.sub(r"^([LT])-(\d+)-(\d+)-", r"\1-\3-\2-", name)


def to_be_turned(names: Mapping[int, list[str]], paired: frozenset[str]) -> list[int]:
    """`names` has, by cut branch, all that a charter may call its midpoint."""
    taken = {name for known in names.values() for name in known}
    return [
        row
        for row, known in names.items()
        if paired.isdisjoint(known) and from_the_other_end(known[0]) in paired - taken
    ]


def turn(model: Model, rows: list[int]) -> None:
    """Each becomes the same two-port, written from its other end. Its impedance then follows its ratio, which a
    snapshot can state but a tap changer cannot."""
    branches, (ratios, factors) = model["branch"], ratios_and_factors(model)
    old, ratio = branches.loc[rows].copy(), ratios[rows]
    scale: Any = np.abs(ratio) ** 2
    branches.loc[rows, "from_bus"], branches.loc[rows, "to_bus"] = old.to_bus, old.from_bus
    branches.loc[rows, "tap"], branches.loc[rows, "shift_deg"] = 1 / np.abs(ratio), 0.0 - np.angle(ratio, deg=True)
    for part in "rx":
        branches.loc[rows, f"{part}_pu"] = old[f"{part}_pu"] * factors[part][rows] * scale
    for part in "gb":
        both, more = (old[f"{part}{kind}_pu"] * factors[part][rows] / scale for kind in ("", "_asym"))
        branches.loc[rows, f"{part}_pu"], branches.loc[rows, f"{part}_asym_pu"] = both + more, 0.0 - more
    if model.count("limit"):
        limits = model["limit"]
        limits["end"] = np.where(limits.branch.isin(rows) == (limits.end == "from"), "to", "from")
    if model.count("tap"):
        taps = model["tap"]
        can_move = np.bincount(model["tap_step"].tap, minlength=len(taps)) > 1
        what = "tap changers that follow the neighbour's file, since the charter has their tie from its other end"
        model.remarks += listed(what, taps.name[taps.branch.isin(rows) & can_move])
        model.keep("tap", ~taps.branch.isin(rows))


def bring_taps_home(model: Model, is_brought: Any) -> None:
    """By tap: it stands beyond its tie's midpoint. Its steps become those at the center's own end that move the voltage
    behind the tie alike. The tie's own values cancel the present step, so the steps do not depend on the position."""
    taps, steps, branches = model["tap"], model["tap_step"], model["branch"]
    for tap in taps[is_brought].itertuples():
        own = steps.tap == tap.Index
        ratio, shift_deg = steps.ratio[own], steps.shift_deg[own]
        [now] = steps.index[own & (steps.position == tap.position)]
        steps.loc[own, "ratio"], steps.loc[own, "shift_deg"] = 1 / ratio, 0.0 - shift_deg
        branches.loc[tap.branch, "tap"] *= ratio[now]
        branches.loc[tap.branch, "shift_deg"] += shift_deg[now]
        for part, columns in SCALED.items():
            factor = ratio**2 if part in "rx" else ratio**-2
            steps.loc[own, f"{part}_factor"] = factor
            branches.loc[tap.branch, columns] /= factor[now]
    taps.loc[is_brought, "end"] = "from"
