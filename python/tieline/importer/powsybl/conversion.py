"""Puts the model together, and accounts for what is left over."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any

import pandas as pd
from pypowsybl.network import Network

from tieline.importer.borders import cut_borders
from tieline.importer.circuits import finish_branches
from tieline.importer.controls import Converted
from tieline.importer.injections import choose_reference
from tieline.importer.limits import keep_strictest
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.powsybl.branches import Branches
from tieline.importer.powsybl.details import Details
from tieline.importer.powsybl.devices import Devices
from tieline.importer.powsybl.nodes import Nodes
from tieline.importer.powsybl.overloads import add_overload_management
from tieline.importer.powsybl.tables import fetch_equipment, is_remote
from tieline.importer.refusal import listed, refuse


@dataclass
class Loaded:
    network: Network
    details: Details
    equipment: dict[str, pd.DataFrame] = field(default_factory=dict)
    """The tables that have been fetched since they last changed."""


def export_details(network: Network) -> Details:
    return Details.of(network.save_to_string("XIIDM", {"iidm.export.xml.indent": "false"}).encode())


def convert(loaded: Loaded, options: Options) -> Converted:
    network, model = loaded.network, Model(remarks=loaded.details.remarks(), own_area=options.area)
    equipment = fetch_equipment(network, loaded.equipment)
    nodes = Nodes(network, equipment, loaded.details, model)
    held = _held(network, equipment, nodes, model)
    is_reference = _are_references(network, equipment["generators"])
    Devices(network, equipment, nodes, model).add_all(loaded.details, is_reference, is_whole=not options.own)
    cut_borders(model, Branches(network, equipment, nodes, model).add_all(loaded.details, options.own), options)
    finish_branches(model)
    keep_strictest(model)
    model.detailed = nodes.are_detailed()
    choose_reference(model, model["gen"].bus[: len(is_reference)][is_reference])
    add_overload_management(network, model)
    _account_for_the_rest(network, model)
    return Converted(model, held)


def _are_references(network: Network, units: pd.DataFrame) -> Any:
    priority = network.get_extensions("referencePriorities").priority.reindex(units.index).where(units.connected)
    stated = units.bus_id.isin(network.get_extensions("slackTerminal").bus_id) & units.connected
    return (stated if stated.any() else priority == priority[priority > 0].min()).to_numpy(bool)


def _account_for_the_rest(network: Network, model: Model) -> None:
    refuse("DC networks in detail, which Tieline does not model", network.get_dc_nodes(attributes=[]).index)
    standby, units = network.get_extensions("standbyAutomaton"), model["gen"]
    standby = standby[~standby.index.isin(units.name[~model.is_own(units.bus)])]
    refuse("compensators on standby, which Tieline does not model", standby.index[standby.standby | (standby.b0 != 0)])
    for what, names in (
        ("earthing points", network.get_grounds(attributes=[]).index),
        ("limits on angles", network.get_voltage_angle_limits().index),
    ):
        model.remarks += listed(f"{what}, left out", names)


def _held(network: Network, equipment: dict[str, pd.DataFrame], nodes: Nodes, model: Model) -> list[str]:
    """Controls that the model has no place for. It has the devices at their schedules."""
    droops, flow_holders = network.get_extensions("hvdcAngleDroopActivePowerControl"), []
    for kind in ("generators", "static_var_compensators", "vsc_converter_stations"):
        table = equipment[kind]
        holds = (table.connected & table.regulating & (table.regulation_mode == "REACTIVE_POWER")).astype(bool)
        holds &= model.is_own(nodes.of(kind))
        flow_holders += list(table.index[holds & (is_remote(table) | (kind == "generators"))])
    if len(droops):
        stations = "vsc_converter_stations", "lcc_converter_stations"
        own = [name for kind in stations for name in equipment[kind].index[model.is_own(nodes.of(kind))]]
        ends = network.get_hvdc_lines(attributes=["converter_station1_id", "converter_station2_id"]).loc[droops.index]
        droops = droops[ends.isin(own).any(axis=1)]
    return [
        *listed("units that regulate a reactive flow", flow_holders),
        *listed("DC lines that follow the angle between their ends", droops.index[droops.enabled.astype(bool)]),
    ]
