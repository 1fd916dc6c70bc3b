"""A case's switched shunts."""

from __future__ import annotations

from itertools import accumulate
from typing import Any

import numpy as np

from tieline.importer.model import NONE, Model
from tieline.importer.raw_case import LOAD_BUS, PLANT_BUS, Case, rows_in
from tieline.importer.raw_nodes import Nodes

IN_STEPS, CONTINUOUS = 1, 2
"""Values of MODSW. Higher ones follow another device."""
MOST_COMBINATIONS = 100


def _elements(shunt: Any) -> list[float]:
    """The MVAr of each reactor and capacitor. The first empty block ends the list."""
    elements: list[float] = []
    for block in range(1, 9):
        status, count, mvar = (getattr(shunt, f"{field}{block}") for field in "snb")
        if not count or not mvar:
            break
        elements += [mvar] * int(count) * (status != 0)
    return elements


def _in_order(elements: list[float]) -> set[float]:
    """Reactors and capacitors are never on together."""
    reactors, capacitors = ([mvar for mvar in elements if mvar * sign > 0] for sign in (-1, 1))
    return {0.0, *accumulate(reactors), *accumulate(capacitors)}


def _combinations(elements: list[float]) -> set[float] | None:
    sums = {0.0}
    for mvar in elements:
        sums |= {round(total + mvar, 6) for total in sums}
        if len(sums) > MOST_COMBINATIONS:
            return None
    return sums


def add_switched_shunts(case: Case, model: Model) -> None:
    """Positions count from 1 at the lowest step. What BINIT has beyond the nearest step is the shunt's own part."""
    if (stated := case["swshunt"]).empty:
        return
    ladders, thinned = [], []
    for shunt in stated.itertuples():
        elements = _elements(shunt)
        if (steps := _combinations(elements) if shunt.adjm else _in_order(elements)) is None:
            steps = _in_order(sorted(elements, key=abs))
            thinned.append(shunt.Index)
        ladders.append(np.array(sorted(steps)))
    case.remark("switched shunts with too many combinations, whose smallest blocks go first", stated.loc[thinned])
    nearest = np.array([np.abs(steps - mvar).argmin() for steps, mvar in zip(ladders, stated.binit, strict=True)])
    model["shunt"]["b_mvar"], model["shunt"]["between_steps"] = 0.0, False
    rows = model.add(
        "shunt",
        name=[f"B{bus:.0f}-SwSH{name}" for bus, name in zip(stated.ibus, stated.shntid, strict=True)],
        label="",
        bus=rows_in(model, "bus", case.of_buses("title", stated.ibus)),
        status=stated.stat != 0,
        position=nearest + 1,
        regulates=False,
        regulated_bus=NONE,
        low_pu=np.nan,
        high_pu=np.nan,
        b_mvar=(stated.binit - [steps[at] for steps, at in zip(ladders, nearest, strict=True)]).round(9) + 0.0,
        between_steps=True,
    )
    model.add(
        "shunt_step",
        shunt=rows.repeat(list(map(len, ladders))),
        position=np.concatenate([np.arange(len(steps)) + 1 for steps in ladders]),
        g_mw=0.0,
        b_mvar=np.concatenate(ladders),
    )


def set_shunt_controls(case: Case, nodes: Nodes, model: Model) -> None:
    stated, shunts = case["swshunt"], model["shunt"]
    regulates = stated.modsw.isin([IN_STEPS, CONTINUOUS]) & (stated.vswhi >= stated.vswlo) & (stated.vswhi > 0)
    case.remark("shunt controls without a band for a bus's voltage, left out", stated[(stated.modsw != 0) & ~regulates])
    stated = stated[regulates]
    case.remark("continuous switched shunts, which move in steps here", stated[stated.modsw == CONTINUOUS])
    rows = rows_in(model, "shunt", stated.title)
    is_valid = np.isin(case.of_buses("ide", stated.swreg), [LOAD_BUS, PLANT_BUS])
    is_remote = is_valid & ((stated.swreg != stated.ibus) | (stated.nreg != 0))
    shunts.loc[rows, "regulates"] = True
    shunts.loc[rows, "regulated_bus"] = np.where(is_remote, nodes.at(stated.swreg, stated.nreg), shunts.bus[rows])
    shunts.loc[rows, ["low_pu", "high_pu"]] = stated[["vswlo", "vswhi"]].to_numpy()
