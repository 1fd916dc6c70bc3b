"""Puts the model together, and accounts for what is left over."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any

import pandas as pd
from pypowsybl.network import Network

from tieline.importer.controls import Converted
from tieline.importer.injections import choose_reference
from tieline.importer.model import Model
from tieline.importer.powsybl.branches import Branches
from tieline.importer.powsybl.details import Details
from tieline.importer.powsybl.devices import Devices
from tieline.importer.powsybl.nodes import Nodes
from tieline.importer.powsybl.overloads import add_overload_management
from tieline.importer.powsybl.tables import fetch_equipment
from tieline.importer.refusal import listed, refuse


@dataclass
class Loaded:
    network: Network
    details: Details
    equipment: dict[str, pd.DataFrame] = field(default_factory=dict)
    """The tables that have been fetched since they last changed."""


def export_details(network: Network) -> Details:
    return Details.of(network.save_to_string("XIIDM", {"iidm.export.xml.indent": "false"}).encode())


def convert(loaded: Loaded, with_ties: bool) -> Converted:
    network, model = loaded.network, Model(remarks=loaded.details.remarks())
    equipment = fetch_equipment(network, loaded.equipment)
    nodes = Nodes(network, equipment, loaded.details, model)
    Devices(network, equipment, nodes, model).add_all(loaded.details)
    Branches(network, equipment, nodes, model).add_all(with_ties)
    model.detailed = nodes.are_detailed()
    choose_reference(model, _stated_references(network, equipment["generators"], nodes))
    add_overload_management(network, model)
    _account_for_the_rest(network, model)
    return Converted(model, _held(network, equipment))


def _stated_references(network: Network, units: pd.DataFrame, nodes: Nodes) -> Any:
    """A unit that produces nothing would share the slack only because it stands there."""
    priority = network.get_extensions("referencePriorities").priority.reindex(units.index)
    stated = units.bus_id.isin(network.get_extensions("slackTerminal").bus_id)
    if not stated.any():
        stated = priority == priority[priority > 0].min()
    return nodes.of("generators")[stated & ((units.target_p > 0) | (units.target_p <= 0).all())]


def _account_for_the_rest(network: Network, model: Model) -> None:
    refuse("DC networks in detail, which Tieline does not model", network.get_dc_nodes(attributes=[]).index)
    standby = network.get_extensions("standbyAutomaton")
    refuse("compensators on standby, which Tieline does not model", standby.index[standby.standby | (standby.b0 != 0)])
    for what, names in (
        ("earthing points", network.get_grounds(attributes=[]).index),
        ("limits on angles", network.get_voltage_angle_limits().index),
    ):
        model.remarks += listed(f"{what}, left out", names)


def _held(network: Network, equipment: dict[str, pd.DataFrame]) -> list[str]:
    """Controls that the model has no place for. It has the devices at their schedules."""
    units, droops = equipment["generators"], network.get_extensions("hvdcAngleDroopActivePowerControl")
    flow_holders = units.connected & units.regulating & (units.regulation_mode == "REACTIVE_POWER")
    return [
        *listed("units that regulate a reactive flow", units.index[flow_holders.astype(bool)]),
        *listed("DC lines that follow the angle between their ends", droops.index[droops.enabled.astype(bool)]),
    ]
