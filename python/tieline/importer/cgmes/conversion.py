"""Puts an export's model together."""

from __future__ import annotations

import numpy as np

from tieline.importer.borders import cut_borders
from tieline.importer.cgmes.account import require_known_equipment, require_one_value, unread
from tieline.importer.cgmes.branches import Branches
from tieline.importer.cgmes.dc_links import DcLinks
from tieline.importer.cgmes.devices import Devices
from tieline.importer.cgmes.exports import Export
from tieline.importer.cgmes.limits import add_flow_limits, set_voltage_limits
from tieline.importer.cgmes.nodes import add_buses, add_mismatches, start_buses, switches_of
from tieline.importer.cgmes.objects import PADDING
from tieline.importer.cgmes.points import are_halves, points_of
from tieline.importer.circuits import finish_branches
from tieline.importer.controls import Converted
from tieline.importer.injections import choose_reference
from tieline.importer.limits import keep_strictest
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.outages import leave_unprotected_parts
from tieline.importer.refusal import refuse


def convert_export(export: Export, options: Options) -> Converted:
    equipment, objects = export.equipment, export.objects
    layout = equipment.layout
    model = Model(remarks=layout.remarks + export.remarks, time=export.time, own_area=options.area)
    add_buses(objects, layout, model)
    require_known_equipment(objects, layout, model)
    refuse("boundary points that have no name without their boundary set", layout.unknown_points * options.own)
    switches = switches_of(objects, layout, model)
    halves = are_halves(equipment, switches)
    model.add("switch", **dict(switches[~halves].items()))
    start_buses(objects, layout, model)
    set_voltage_limits(objects, layout, model)

    devices = Devices(objects, layout, model)
    devices.add_all(is_whole=not options.own)
    add_mismatches(objects, layout, model)
    branches = Branches(objects, layout, equipment.passive, model)
    branches.add_all(switches[halves])
    add_flow_limits(objects, layout, model, branches.end_at)
    DcLinks(objects, layout, model, devices, branches.end_at).add_all(equipment.passive.dc_links)

    cut_borders(model, points_of(equipment, objects, devices, model), options)
    finish_branches(model)
    keep_strictest(model)
    model.detailed = np.full(model.count("bus"), layout.detailed)
    leave_unprotected_parts(model)
    choose_reference(model, model["gen"].bus[model["gen"].name.isin(devices.references)])
    if any(PADDING in name for name in objects.classes):
        model.ready = frozenset(name.replace(PADDING, "") for name in model.ready)
        for rows in (rows for rows in model.tables.values() if "name" in rows):
            rows["name"] = np.array([name.replace(PADDING, "") for name in rows.name], dtype=object)
    require_one_value(objects)
    model.remarks += unread(objects)
    return Converted(model, devices.held, has_stale_voltages=not export.is_solved)
