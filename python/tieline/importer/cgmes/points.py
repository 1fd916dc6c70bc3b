"""What meets at each boundary point."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.borders import Point
from tieline.importer.cgmes.dc_points import is_station, part_owners
from tieline.importer.cgmes.devices import Devices
from tieline.importer.cgmes.exports import Equipment
from tieline.importer.cgmes.objects import Objects
from tieline.importer.injections import SETPOINTS_PU
from tieline.importer.model import NONE, Model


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
    files = set(map(equipment.file_of, links))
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


def points_of(equipment: Equipment, objects: Objects, devices: Devices, model: Model) -> list[Point]:
    """An equivalent injection stands for a neighbour or a DC link, so it counts only where the file lacks that."""
    layout, points = equipment.layout, []
    for bus, (names, is_dc) in sorted(layout.points.items()):
        links = _links_at(equipment, bus)
        if not _is_paired(equipment, bus):
            sides = {bus: _injections_at(equipment, bus)}
        elif (
            is_dc and len(_injections_at(equipment, bus)) and not any(is_station(layout, far) for far in links.values())
        ):
            sides = part_owners(equipment, model, bus, links)
        else:
            points.append(Point(bus, names, is_paired=True))
            continue
        for at, injections in sides.items():
            drawn, holder = _beyond(devices, injections[objects.closed(layout.ends(injections))], layout.kv[bus])
            points.append(Point(at, names, drawn, is_dc=is_dc, holder=holder))
    return points


def _beyond(devices: Devices, injections: Any, kv: float) -> tuple[complex, dict[str, float] | None]:
    """What they draw, and the unit that they are if they hold the voltage."""
    drawn, (holds, target_kv) = devices.drawn(injections), devices.holds_voltage(injections)
    holds &= pd.Series(target_kv / kv).between(*SETPOINTS_PU).to_numpy()
    if not holds.any():
        return drawn.sum(), None
    low, high, _ = devices.reactive_limits(injections[holds], -drawn[holds].real)
    holder = {"vg_pu": target_kv[holds][0] / kv, "qg_mvar": -drawn[holds].imag.sum()}
    return drawn.sum(), holder | {"qmin_mvar": low.sum(), "qmax_mvar": high.sum()}
