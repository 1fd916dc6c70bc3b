"""A model in the forms that replicas understand before protocol 9 is active."""

from __future__ import annotations

from dataclasses import asdict, replace

import numpy as np
import pandas as pd

from tieline.importer.far_ends import are_far, remove_far_ends
from tieline.importer.gauges import remove_gauges
from tieline.importer.graph import joined_by
from tieline.importer.load_moves import MOVING, WorkedLoads, running_loads
from tieline.importer.model import NEW_IN_0_8, Model
from tieline.importer.schemes import Action, applied


def has_new_forms(model: Model) -> bool:
    used = (model[table][list(NEW_IN_0_8[table])].to_numpy().any() for table in filter(model.count, NEW_IN_0_8))
    return bool(model.gauges or (model["gen"].key < 0).any() or any(used) or _moves_load(model) or are_far(model).any())


def _moves_load(model: Model) -> bool:
    return bool(model.count("action") and model["action"].operation.isin(MOVING).any())


def for_0_7(model: Model) -> Model:
    model = replace(model, tables={table: rows.copy() for table, rows in model.tables.items()}, ready=frozenset())
    remove_gauges(model)
    remove_far_ends(model)
    _divide_plant_keys(model)
    if _moves_load(model):
        _fix_moved_loads(model)
    if model.count("action"):
        _set_outputs_past_limits(model)
        _set_loads_below_zero(model)
    # A compensator keeps no island alive either, but its limits go with the voltage.
    model["gen"]["compensator"] |= model["gen"].converter & ~model["gen"].dc_end
    for table in filter(model.count, NEW_IN_0_8):
        model.tables[table] = model[table].assign(**NEW_IN_0_8[table])
    return model


def _divide_plant_keys(model: Model) -> None:
    """Among the parts of the plant that run, and then among their running units."""
    units = model["gen"]
    units = units.assign(part=joined_by(model, model["switch"].status)[units.bus])[units.key < 0]
    running = units.part.where(units.status & units.regulates)
    parts = running.groupby(units.plant).transform("nunique").where(units.plant != 0, 1)
    together = running.groupby([units.plant, units.part]).transform("count")
    model["gen"].loc[units.index, "key"] = -units.key / (parts * together).clip(lower=1)


def _fix_moved_loads(model: Model) -> None:
    running, rows = running_loads(model["load"]), []
    for scheme, own in model["action"].groupby("scheme"):
        actions = (Action(**row) for row in own.drop(columns="scheme").to_dict("records"))
        rows += [{"scheme": scheme} | asdict(each) for each in WorkedLoads(running, actions).plain]
    model.tables["action"] = pd.DataFrame(rows)


def _set_outputs_past_limits(model: Model) -> None:
    """Only a `set` passes a limit, so the model then follows the unit's output."""
    actions, units = model["action"], model["gen"].set_index("name")
    outputs: dict[tuple[int, str], float] = {}
    for action in actions[actions.field == "pg"].itertuples():
        unit = units.loc[action.element]
        before = outputs.get(place := (action.scheme, action.element), unit.pg_mw)
        outputs[place] = action.value
        if action.past_limits:
            asked = applied(action, before)
            outputs[place] = max(asked, min(unit.pmin_mw, before, 0.0))
            if outputs[place] != np.clip(asked, min(unit.pmin_mw, before), max(unit.pmax_mw, before)):
                actions.loc[action.Index, ["operation", "value"]] = "set", outputs[place]


def _set_loads_below_zero(model: Model) -> None:
    actions, stated = model["action"], model["load"].set_index("name").p_mw
    drawn: dict[tuple[int, str], float] = {}
    for action in actions[actions.field == "p"].itertuples():
        place = action.scheme, action.element
        drawn[place] = applied(action, before := drawn.get(place, stated[action.element]))
        if action.past_limits or (action.operation == "add" and drawn[place] < min(before, 0)):
            actions.loc[action.Index, ["operation", "value"]] = "set", drawn[place]
