"""Substations, voltage levels, buses and switches."""

from __future__ import annotations

import numpy as np
import pandas as pd

from tieline.importer.cgmes.classes import BREAKERS, SWITCHES
from tieline.importer.cgmes.layout import Layout
from tieline.importer.cgmes.objects import Objects
from tieline.importer.mismatches import add_as_loads
from tieline.importer.model import NONE, Model
from tieline.importer.refusal import listed, refuse
from tieline.importer.stated_voltages import set_voltages


def add_buses(objects: Objects, layout: Layout, model: Model) -> None:
    stations, levels = objects.of("Substation"), objects.of("VoltageLevel")
    model.add("substation", name=stations, label=objects.labels(stations))
    within = pd.Index(stations).get_indexer(objects.texts("VoltageLevel.Substation", levels))
    model.add("voltage_level", name=levels, label=objects.labels(levels), substation=within)
    names = layout.nodes.to_numpy(object, copy=True)
    for busbar in objects.of("BusbarSection")[::-1] if layout.detailed else ():
        if layout.is_placed(busbar, 1):
            names[layout.buses(layout.terminals[busbar])] = busbar
    labels = objects.labels(names)
    model.add(
        "bus",
        name=names,
        label=np.where(labels == "", objects.labels(layout.levels), labels),
        base_kv=layout.kv,
        voltage_level=pd.Index(levels).get_indexer(layout.levels),
        area=layout.areas,
        vmin_pu=0.0,
        vmax_pu=0.0,
        vm_pu=1.0,
        va_deg=0.0,
        status=True,
        busbar=(names != layout.nodes) & ~layout.is_point,
        hidden=layout.is_point,
        bay=~np.isin(np.arange(len(names)), layout.carrier_buses) & ~layout.is_point & layout.detailed,
        by_output=False,
    )


def switches_of(objects: Objects, layout: Layout, model: Model) -> pd.DataFrame:
    """In the model's columns. One whose ends are one bus does nothing."""
    names = objects.of(*SWITCHES)
    unstated = names[objects.texts("Switch.open", names) == ""]
    model.remarks += listed("switches that the SSH does not state, taken in their normal state", unstated)
    is_closed = ~objects.flags("Switch.open", names, objects.flags("Switch.normalOpen", names))
    is_placed = np.array([layout.is_placed(each, 2) for each in names], dtype=bool)
    loose = names[~is_placed & is_closed & (objects.classes_of(names) != "GroundDisconnector")]
    live = (each for each in loose if objects.closed(layout.terminals.get(each, [])).all())
    refuse("closed switches that lack a terminal, or whose node is in no file", live)
    model.remarks += listed("switches that lead nowhere, left out", names[~is_placed])

    names = names[is_placed]
    one, other = layout.ends(names, 0), layout.ends(names, 1)
    switches = pd.DataFrame(
        {
            "name": names,
            "label": objects.labels(names),
            "from_bus": layout.buses(one),
            "to_bus": layout.buses(other),
            "status": is_closed[is_placed] & objects.closed(one) & objects.closed(other),
            "kind": np.where(np.isin(objects.classes_of(names), BREAKERS), "breaker", "disconnector"),
        }
    )
    return switches[switches.from_bus != switches.to_bus]


def buses_by_topology(objects: Objects, layout: Layout) -> pd.Series:
    """By topological node, the buses that it has."""
    nodes, terminals = objects["ConnectivityNode.TopologicalNode"], objects["Terminal.TopologicalNode"]
    found = [
        next((terminals[each] for each in at if each in terminals), nodes.get(node, node))
        for node, at in zip(layout.nodes, layout.at, strict=True)
    ]
    return pd.Series(np.arange(len(found)), found)


def start_buses(objects: Objects, layout: Layout, model: Model) -> None:
    """At the voltages of the SV."""
    stated = {node: each for each, node in objects["SvVoltage.TopologicalNode"].items()}
    if not stated:
        return
    voltages = [stated.get(node, "") for node in buses_by_topology(objects, layout).index]
    kv, degrees = objects.numbers("SvVoltage.v", voltages), objects.numbers("SvVoltage.angle", voltages)
    set_voltages(model, pd.DataFrame({"vm_pu": kv / layout.kv, "va_deg": degrees}), layout.levels)


def add_mismatches(objects: Objects, layout: Layout, model: Model) -> None:
    """What an estimator could not assign to any load or unit."""
    names = np.array(list(objects["SvInjection.TopologicalNode"]), dtype=object)
    if not len(names):
        return
    first = buses_by_topology(objects, layout).groupby(level=0).min()
    buses = first.reindex(objects.texts("SvInjection.TopologicalNode", names), fill_value=NONE).to_numpy()
    mw, mvar = objects.numbers("SvInjection.pInjection", names, 0), objects.numbers("SvInjection.qInjection", names, 0)
    counts, found = (mw != 0) | (mvar != 0), buses != NONE
    refuse("SvInjection objects at a node that the TP lacks; export the TP with it", names[counts & ~found])
    add_as_loads(model, names[found], buses[found], 0.0 - mw[found], 0.0 - mvar[found])
    what = "SvInjection objects, taken as flowing into their buses as the profile says, though some tools mean a load"
    model.remarks += listed(what, names[counts])
