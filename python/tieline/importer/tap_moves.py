"""A file that states a ratio or an angle in place of a position gives its tap other steps whenever it moves.

A snapshot can state such a move all the same: the nearest step, and the rest as the branch's own values.
"""

from __future__ import annotations

from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from tieline.importer.model import Model

SCALED = {"r": ["r_pu"], "x": ["x_pu"], "g": ["g_pu", "g_asym_pu"], "b": ["b_pu", "b_asym_pu"]}
COLUMNS = ["ratio", "shift_deg", *(f"{part}_factor" for part in SCALED)]
NEUTRAL = np.array([1.0, 0.0, 1.0, 1.0, 1.0, 1.0])
ROUNDING = np.array([6e-4, 6e-3, 2e-3, 2e-3, 2e-3, 2e-3])
"""Of a ratio with three decimals, an angle with two, and the factors that follow from them."""
NEGLIGIBLE_PU = np.array([1e-9, 1e-9, 1e-5, 1e-5])
"""Of an impedance or an admittance. A smaller change is not stated."""


class _Tap(NamedTuple):
    branch: int
    regulates: bool
    positions: Any
    steps: Any
    present: Any


def _taps(model: Model) -> dict[str, _Tap]:
    if not model.count("tap"):
        return {}
    steps, taps = model["tap_step"], {}
    rows_of, positions, values = steps.groupby("tap").indices, steps.position.to_numpy(), steps[COLUMNS].to_numpy(float)
    for row, name, branch, regulates, position in model["tap"][
        ["name", "branch", "regulates", "position"]
    ].itertuples():
        own = rows_of.get(row, np.zeros(0, int))
        taps[name] = _Tap(branch, regulates, positions[own], values[own], values[own[positions[own] == position]])
    return taps


def _are_alike(before: _Tap | None, now: _Tap | None) -> bool:
    """Either neither can move, or they have the same steps but for rounding."""
    if all(tap is None or (len(tap.steps) == 1 and not tap.regulates) for tap in (before, now)):
        return True
    if before is None or now is None:
        return False
    is_near = (np.abs(before.steps[:, None] - now.steps) <= ROUNDING).all(axis=2)
    return bool(is_near.any(axis=0).all() and is_near.any(axis=1).all())


def _have_the_same_steps(known: Model, state: Model) -> bool:
    if not known.count("tap") or not state.count("tap"):
        return known.count("tap") == state.count("tap")
    return bool(known["tap"].name.equals(state["tap"].name) and known["tap_step"].equals(state["tap_step"]))


def on_known_steps(known: Model, state: Model) -> Model:
    """The same network with the taps of `known`, or `state` itself if there is none."""
    if _have_the_same_steps(known, state) or not known["branch"].name.equals(state["branch"].name):
        return state
    before, now, branches = _taps(known), _taps(state), state["branch"]
    ratio, shift_deg = np.array(branches.tap, float), np.array(branches.shift_deg, float)
    sizes = np.transpose([branches[columns].abs().sum(axis=1) for columns in SCALED.values()])
    positions, factors = {}, np.ones_like(sizes)
    for name, tap in (before | now).items():
        old, new = before.get(name), now.get(name)
        if old and new and np.array_equal(old.steps, new.steps) and np.array_equal(old.positions, new.positions):
            continue
        if not _are_alike(old, new) or len(tap.present) != 1:
            return state
        wanted, found = new.present[0] if new else NEUTRAL, NEUTRAL
        if old:
            nearest = (np.abs(old.steps - wanted) / ROUNDING).max(axis=1).argmin()
            positions[name], found = old.positions[nearest], old.steps[nearest]
        if (np.abs(wanted - found)[2:] * sizes[tap.branch] > NEGLIGIBLE_PU).any():
            if not found[2:].all():
                return state
            factors[tap.branch] *= wanted[2:] / found[2:]
        ratio[tap.branch] *= wanted[0] / found[0]
        shift_deg[tap.branch] += wanted[1] - found[1]
    tables = {table: rows for table, rows in state.tables.items() if table not in ("tap", "tap_step")}
    scaled = {name: branches[name] * factors[:, part] for part, names in enumerate(SCALED.values()) for name in names}
    tables["branch"] = branches.assign(tap=ratio, shift_deg=shift_deg, **scaled)
    if before:
        taps = known["tap"].copy()
        if (stays := taps.name.isin(now)).any():
            rows = state["tap"].set_index("name", drop=False).loc[taps.name[stays]].set_axis(taps.index[stays])
            for column in rows:
                taps.loc[stays, column] = rows[column]
        taps["position"] = [positions.get(*each) for each in zip(taps.name, taps.position, strict=True)]
        tables |= {"tap": taps, "tap_step": known["tap_step"]}
    return replace(state, tables=tables)
