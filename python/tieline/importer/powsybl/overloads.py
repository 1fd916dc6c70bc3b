"""Overload management systems, as schemes that a current triggers."""

from __future__ import annotations

from typing import Any

from pypowsybl.network import Network

from tieline.importer.model import NONE, Model
from tieline.importer.refusal import listed
from tieline.importer.schemes import Action, Scheme, add_schemes

SIDES = {"ONE": 1, "TWO": 2, "THREE": 3}


def add_overload_management(network: Network, model: Model) -> None:
    """Each tripping is a scheme. A branch is switched at both ends."""
    systems = network.get_overload_management_systems().query("enabled")
    if systems.empty:
        return
    branches = {name: row for row, name in enumerate(model["branch"].name)}
    switches = set(model["switch"].name)

    def branch_at(element: str, side: str) -> str:
        return element if element in branches else f"{element} winding {SIDES.get(side)}"

    def scheme_of(name: str, system: Any, tripping: Any) -> Scheme | None:
        watched = branch_at(system.monitored_element_id, system.monitored_element_side)
        table, worked = "switch", tripping.element_to_operate_id
        if tripping.tripping_type != "SWITCH_TRIPPING":
            table, worked = "branch", branch_at(worked, tripping.side_to_operate)
        is_inner = worked in branches and model["branch"].to_bus[branches[worked]] != NONE
        if watched not in branches or not (worked in switches if table == "switch" else is_inner):
            return None
        end = "to" if (watched, system.monitored_element_side) == (system.monitored_element_id, "TWO") else "from"
        action = Action(table, worked, "status", int(not tripping.open_action))
        return Scheme(name, [action], branches[watched], end, tripping.current_limit)

    schemes = {
        " ".join(tripping.Index): scheme_of(" ".join(tripping.Index), systems.loc[tripping.Index[0]], tripping)
        for tripping in network.get_overload_management_systems_trippings().itertuples()
        if tripping.Index[0] in systems.index
    }
    add_schemes(model, [scheme for scheme in schemes.values() if scheme])
    model.remarks += listed(
        "overload management that watches a switch, or works a tie, left out",
        [name for name, scheme in schemes.items() if not scheme],
    )
