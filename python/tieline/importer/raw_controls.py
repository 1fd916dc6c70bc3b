"""What a case's taps, units and compensators regulate."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.circuits import add_hidden_buses, add_impedances
from tieline.importer.injections import LEAST_RANGE_MVAR, SETPOINTS_PU, choose_reference
from tieline.importer.model import BASE_MVA, NONE, Model
from tieline.importer.raw_case import LOAD_BUS, PLANT_BUS, SWING_BUS, Case, rows_in
from tieline.importer.raw_nodes import Nodes

MOVES_RATIO, MOVES_ANGLE = [1, 2], [3, 5]
"""Values of COD. A negative one has the same steps, and does not regulate."""
HOLDS_VOLTAGE, ASYMMETRIC = 1, 5
FOLLOWS_POWER_FACTOR = [2, 3]
"""Values of WMOD with which a wind unit's reactive limits come from its output."""


def complete_taps(case: Case, windings: pd.DataFrame, nodes: Nodes, model: Model) -> None:
    windings = windings[windings.cod != 0]
    branches = rows_in(model, "branch", windings.title)
    model["branch"].loc[branches, "shift_deg"] = windings.ang.where(windings.cod.abs().isin(MOVES_RATIO), 0).to_numpy()
    # The sign of CONT tells on which side the bus lies, which the solver finds out itself.
    watched, holds_power = nodes.at(windings.cont.abs(), windings.node), windings.cod.isin(MOVES_ANGLE)
    taps = pd.Index(model["tap"].branch if model.count("tap") else []).get_indexer(branches)
    acts = (windings.cod > 0) & (windings.ntp > 1) & (windings.rma != windings.rmi)
    has_aim = holds_power | ((windings.cod == HOLDS_VOLTAGE) & (watched != NONE) & (windings.vma > 0))
    regulates = (acts & has_aim & (windings.vma >= windings.vmi) & (taps != NONE)).to_numpy()
    case.remark("tap controls without a band for a bus's voltage or for MW, left out", windings[acts & ~regulates])
    skewed = windings[regulates & (windings.cod == ASYMMETRIC) & (windings.cnxa != 0)]
    case.remark("asymmetric phase shifters, whose steps keep the present ratio", skewed)
    if model.count("tap"):
        model["tap"][["regulates", "regulated_bus", "end", "low", "high"]] = False, NONE, "from", np.nan, np.nan
        model["tap"]["controls"] = np.where(model["tap"].controls == "voltage", "voltage", "power")
        stated = {"regulates": regulates, "low": windings.vmi, "high": windings.vma}
        for column, values in (stated | {"regulated_bus": np.where(holds_power, NONE, watched)}).items():
            model["tap"].loc[taps[regulates], column] = np.asarray(values)[regulates]


def _regulators(case: Case) -> pd.DataFrame:
    """Units and compensators. Each holds its own bus unless it names another of type 1 or 2, and is no swing unit."""
    units, devices = case["generator"], case["facts"]
    kind, has_range = case.of_buses("ide", units.ibus), units.qt - units.qb >= LEAST_RANGE_MVAR
    able = np.isin(kind, [PLANT_BUS, SWING_BUS]) & (has_range | ~units.wmod.isin(FOLLOWS_POWER_FACTOR))
    is_overruled = (kind == SWING_BUS) & (units.ireg != 0) & (units.ireg != units.ibus)
    case.remark("swing units, which hold their own bus and not their IREG", units[is_overruled])
    units = units.assign(able=able, has_range=has_range, ireg=units.ireg.mask(is_overruled, 0.0))
    devices = devices.rename(columns={"fcreg": "ireg", "vset": "vs", "mode": "stat"})
    rows = pd.concat([units, devices.assign(able=True, has_range=True)], join="inner", ignore_index=True)
    is_valid = np.isin(case.of_buses("ide", rows.ireg), [LOAD_BUS, PLANT_BUS])
    is_sane = rows.vs.between(*SETPOINTS_PU)
    case.remark("units with a senseless setpoint, which keep their Q", rows[rows.able & ~is_sane & (rows.stat != 0)])
    lacking = rows[(rows.ireg != 0) & ~rows.ireg.isin(case["bus"].ibus)]
    case.remark("units that name a bus that the file lacks, and so hold their own", lacking)
    return rows.assign(ireg=rows.ireg.where(is_valid, rows.ibus), nreg=rows.nreg * is_valid, able=rows.able & is_sane)


def _keys(rows: pd.DataFrame) -> Any:
    """RMPCT is the share of a whole plant, which a negative key states."""
    able = rows[rows.able]
    plants = able.groupby(["ibus", "has_range"]).rmpct
    keys = plants.transform("first").clip(lower=0)
    keys = keys.where(plants.transform("size") == 1, 0.0 - keys)
    is_shared = able.groupby(["ireg", "has_range"]).ibus.transform("nunique") > 1
    return keys[is_shared].reindex(rows.index, fill_value=0.0).to_numpy(float)


def complete_units(case: Case, nodes: Nodes, model: Model) -> None:
    stated, units = _regulators(case), model["gen"]
    rows = rows_in(model, "gen", stated.title)
    is_local = (stated.ireg == stated.ibus) & (stated.nreg == 0)
    watched = np.where(is_local, units.bus[rows], nodes.at(stated.ireg, stated.nreg))
    connected_at = units.bus.copy()
    _add_step_up_transformers(case, model)
    units.loc[rows, "regulates"] = stated.able.to_numpy(bool)
    units.loc[rows, "vg_pu"] = stated.vs.where(stated.able, 1.0).to_numpy()
    units.loc[rows, "regulated_bus"] = np.where(watched == units.bus[rows], NONE, watched)
    units.loc[rows, "key"] = keys = _keys(stated)
    # Switches and step-up transformers can part a plant, or join it to another.
    is_one_bus = units.bus[rows].groupby(stated.ibus.to_numpy()).transform("nunique") == 1
    needs_number = (keys < 0) & (~is_one_bus | (model.count("switch") > 0))
    units.loc[rows, "plant"] = np.where(needs_number, stated.ibus, 0).astype(int)
    at_swing = units.loc[rows[case.of_buses("ide", stated.ibus) == SWING_BUS]]
    choose_reference(model, at_swing.bus[~at_swing.compensator.astype(bool)])
    # The swing bus comes first, and so keeps its angle, while the unit behind its transformer takes the slack.
    buses = model["bus"]
    is_behind = buses.reference.to_numpy()[at_swing.bus] & ~buses.reference_rank.any()
    buses.loc[connected_at[at_swing.index][is_behind], "reference"] = True


def _add_step_up_transformers(case: Case, model: Model) -> None:
    """A unit's record may hold one. The unit then stands behind it, and goes on holding the same bus."""
    stated = case["generator"][(case["generator"].rt != 0) | (case["generator"].xt != 0)]
    if stated.empty:
        return
    rows = rows_in(model, "gen", stated.title)
    units = model["gen"].loc[rows]
    terminals = add_hidden_buses(model, units.bus, units.name + " terminals")
    impedance = (stated.rt + 1j * stated.xt) * BASE_MVA / stated.mbase
    ratio = stated.gtap.where(stated.gtap > 0, 1.0)
    add_impedances(model, units.name + " step-up", units.bus, terminals, impedance.to_numpy(), tap=ratio, status=True)
    model["gen"].loc[rows, "bus"] = terminals
