"""Boundary points of DC links at which two owners meet.

If one of them is the link's own station, they are joined like any others. Otherwise the point stands for the whole
link, and each owner gets a point of its own, with its own injection.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from tieline.importer.cgmes.classes import CONSUMERS, CONVERTERS, LINES, MARKERS, SWITCHES, UNITS
from tieline.importer.cgmes.exports import Equipment
from tieline.importer.cgmes.layout import Layout
from tieline.importer.circuits import add_hidden_buses
from tieline.importer.model import NONE, Model
from tieline.importer.refusal import refuse


def is_station(layout: Layout, bus: int) -> bool:
    """Whether the bus lies in a converter station, and in no grid. A grid has an AC border, or units and loads.

    Without a converter, either of those two makes one.
    """
    inside = np.flatnonzero(layout.parts == layout.parts[bus])
    standing = dict(layout.owner(terminal) for each in inside for terminal in layout.at[each])
    reached = layout.points.keys() & set(layout.buses([end for name in standing for end in layout.terminals[name]]))
    if not all(is_dc for _, is_dc in map(layout.points.__getitem__, reached)):
        return False
    kinds = set(standing.values()) - {"EquivalentInjection", "StationSupply"}
    marks = not kinds.isdisjoint(UNITS), not kinds.isdisjoint(CONSUMERS)
    return not (any(marks) if kinds.isdisjoint(CONVERTERS) else all(marks))


def part_owners(equipment: Equipment, model: Model, bus: int, links: dict[str, int]) -> dict[int, Any]:
    """Gives each owner's point with its injections. `links` has the bus that each branch or switch leads to."""
    layout = equipment.layout
    kinds = {name: kind for name, kind in map(layout.owner, layout.at[bus]) if kind not in MARKERS}
    injections = np.array([name for name, kind in kinds.items() if kind == "EquivalentInjection"], dtype=object)
    owner = {name: equipment.file_of(name) for name in kinds}
    if len({owner[name] for name in links}) == 1:
        area_of = dict(zip(layout.levels[~layout.is_point], layout.areas[~layout.is_point], strict=True))
        levels = equipment.objects.texts("Equipment.EquipmentContainer", injections)
        owner = {name: area_of.get(level, NONE) for name, level in zip(injections, levels, strict=True)}
        owner |= {name: layout.areas[far] for name, far in links.items()}
    owners = list(dict.fromkeys(owner[name] for name in sorted(links)))
    is_plain = set(kinds.values()) <= {*LINES, *SWITCHES, "PowerTransformer", "EquivalentInjection"}
    if not is_plain or len(owners) < 2 or {owner[name] for name in injections} != set(owners):
        what = "DC boundary points whose injections cannot be told by owner; import each owner's files with --own"
        refuse(what, layout.points[bus][0][:1])

    model["bus"].at[bus, "area"], buses = layout.areas[links[min(links)]], {owners[0]: bus}
    for each in owners[1:]:
        own = sorted(name for name in links if owner[name] == each)
        [buses[each]] = add_hidden_buses(model, [bus], [f"{own[0]} boundary"], area=layout.areas[links[own[0]]])
        _move(model, own, bus, buses[each])
    return {at: injections[[owner[name] == each for name in injections]] for each, at in buses.items()}


def _move(model: Model, links: list[str], old: int, new: int) -> None:
    """With the controls of their area that watch the point."""
    for rows in (model["branch"], model["switch"]):
        is_own = rows.name.isin([*links, *(f"{name} winding {side}" for name in links for side in "123")])
        for end in ("from_bus", "to_bus"):
            rows.loc[is_own & (rows[end] == old), end] = new
    areas = model["bus"].area.to_numpy()
    for table in filter(model.count, ("tap", "shunt", "gen")):
        rows = model[table]
        own = model["branch"].from_bus[rows.branch] if table == "tap" else rows.bus
        rows.loc[
            (rows.regulated_bus == old) & (areas[own] == areas[new]) & (areas[own] != areas[old]), "regulated_bus"
        ] = new
