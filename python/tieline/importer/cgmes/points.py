"""What meets at each boundary point."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.borders import Point
from tieline.importer.cgmes.devices import Devices
from tieline.importer.cgmes.exports import Equipment
from tieline.importer.cgmes.objects import Objects
from tieline.importer.injections import SETPOINTS_PU
from tieline.importer.model import NONE


def _injections_at(equipment: Equipment, bus: int) -> Any:
    owners = map(equipment.layout.owner, equipment.layout.at[bus])
    return np.array([name for name, kind in owners if kind == "EquivalentInjection"], dtype=object)


def _links_at(equipment: Equipment, bus: int) -> dict[str, int]:
    """By branch or switch, a bus that it leads to."""
    layout = equipment.layout
    names = (layout.owner(terminal)[0] for terminal in layout.at[bus])
    return {name: far for name in names for far in layout.buses(layout.terminals[name]) if far not in (bus, NONE)}


def _is_paired(equipment: Equipment, bus: int) -> bool:
    """Whether two owners meet there. One owner may have several regions, but then it states one exchange."""
    layout, links = equipment.layout, _links_at(equipment, bus)
    files = {next((index for index, own in enumerate(equipment.owners) if name in own), NONE) for name in links}
    far = list(links.values())
    regions = set(equipment.objects.texts("SubGeographicalRegion.Region", layout.regions[far])) - {""}
    return (
        len(files - {NONE}) > 1
        or len(set(layout.areas[far])) > 1
        or (len(regions) > 1 and len(_injections_at(equipment, bus)) != 1)
    )


def are_halves(equipment: Equipment, switches: pd.DataFrame) -> Any:
    """Whether each is its owner's whole side of a tie, or cannot be a switch since it leads to another owner."""
    layout = equipment.layout
    bare = [bus for bus in layout.points if len(_links_at(equipment, bus)) == 1 + _is_paired(equipment, bus)]
    one, other = switches.from_bus.to_numpy(), switches.to_bus.to_numpy()
    differ = (layout.kv[one] != layout.kv[other]) | (layout.areas[one] != layout.areas[other])
    return np.isin(one, bare) | np.isin(other, bare) | differ


def points_of(equipment: Equipment, objects: Objects, devices: Devices) -> list[Point]:
    """An equivalent injection stands for the neighbour, so it counts only where that is not in the file."""
    layout, points = equipment.layout, []
    for bus, (names, is_dc) in sorted(layout.points.items()):
        if _is_paired(equipment, bus):
            points.append(Point(bus, names, is_paired=True))
            continue
        injections = _injections_at(equipment, bus)
        injections = injections[objects.closed(layout.ends(injections))]
        drawn, (holds, target_kv) = devices.drawn(injections), devices.holds_voltage(injections)
        holds &= pd.Series(target_kv / layout.kv[bus]).between(*SETPOINTS_PU).to_numpy()
        holder = None
        if holds.any():
            low, high, _ = devices.reactive_limits(injections[holds], -drawn[holds].real)
            holder = {"vg_pu": target_kv[holds][0] / layout.kv[bus], "qg_mvar": -drawn[holds].imag.sum()}
            holder |= {"qmin_mvar": low.sum(), "qmax_mvar": high.sum()}
        points.append(Point(bus, names, drawn.sum(), is_dc=is_dc, holder=holder))
    return points
