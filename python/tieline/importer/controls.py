"""Controls that the model holds and the solver does not yet honour: refused by name, or held and listed."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from tieline.importer.graph import joined_by
from tieline.importer.model import NONE, Model
from tieline.importer.options import Options
from tieline.importer.refusal import BadInput, listed


@dataclass(frozen=True)
class Converted:
    model: Model
    solve: Callable[[], Any]
    """Gives each bus's voltage with the controls acting, or NaN."""
    other_controls: Sequence[str] = ()
    """Lists those that the model has no place for."""


def settle_controls(source: Converted, options: Options) -> None:
    model = source.model
    is_own = (model["bus"].area == options.area).to_numpy() | (options.area is None)
    units, loads = model["gen"], model["load"]
    merged = joined_by(model, model["switch"].status)
    acts = units.status & units.regulates & is_own[units.bus]
    remote = acts & (units.regulated_bus != NONE) & (merged[units.regulated_bus] != merged[units.bus])
    compensates = acts & units.compensator
    draws_current = loads.status & is_own[loads.bus] & ((loads.p_current != 0) | (loads.q_current != 0))
    found = [
        *listed("units that regulate another bus", _titles(units[remote])),
        *listed("static compensators", _titles(units[compensates])),
        *listed("loads with a part of constant current", _titles(loads[draws_current])),
        *source.other_controls,
    ]
    if not options.hold_controls:
        if found:
            advice = "--hold-controls holds them at the solved state. Outages are then only approximate."
            raise BadInput("\n  ".join(["these controls change the flows, and the solver lacks them:", *found, advice]))
        # To the solver a bus that only switches part from the unit is its own. This check sees each cycle's state.
        station = joined_by(model, np.ones(model.count("switch"), bool))
        units.loc[station[units.regulated_bus] == station[units.bus], "regulated_bus"] = NONE
        return
    model.remarks += [f"held: {line}" for line in found]
    solved = source.solve() if remote.any() or compensates.any() or draws_current.any() else 0.0
    voltages = np.where(solved > 0, solved, model["bus"].vm_pu)
    _hold_units(model, voltages, merged, remote, compensates)
    _hold_loads(model, voltages)
    # Also of those that are idle now, so that the model stays the same when they start.
    units["regulated_bus"], units["slope_pu"], units["compensator"] = NONE, 0.0, False


def _titles(table: Any) -> list[str]:
    return [
        f"{name} ({label.strip()})" if label.strip() else name for name, label in table[["name", "label"]].to_numpy()
    ]


def _hold_units(model: Model, voltages: Any, merged: Any, remote: Any, compensates: Any) -> None:
    """Each holds its own bus at the solved voltage, and so do the others on that bus."""
    units = model["gen"]
    own = voltages[units.bus]
    on_such_a_bus = np.isin(merged[units.bus], merged[units.bus[remote | compensates]])
    units["vg_pu"] = np.where(on_such_a_bus & units.regulates, own, units.vg_pu)
    for limit in ("qmin_mvar", "qmax_mvar"):
        units[limit] *= np.where(compensates, own**2, 1)


def _hold_loads(model: Model, voltages: Any) -> None:
    """V becomes (1 + V^2) / 2, which has its value and slope at 1 pu. The load is scaled to draw the solved power."""
    loads = model["load"]
    solved = voltages[loads.bus]
    for part, power in (("p", "p_mw"), ("q", "q_mvar")):
        current, impedance = loads[f"{part}_current"], loads[f"{part}_impedance"]
        held = impedance + current / 2
        loads[power] *= (1 + current * (solved - 1) + impedance * (solved**2 - 1)) / (1 + held * (solved**2 - 1))
        loads[f"{part}_impedance"], loads[f"{part}_current"] = held, 0.0
