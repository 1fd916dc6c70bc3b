"""Boundary points. Each format loads them as ordinary nodes, and they are cut here, before the branches are finished.

Where both sides are in the file, two halves become one line. Where one is, the point ends a tie. In a whole network
that can carry itself, it has what lies beyond it as a load instead. Whatever else stands at a point stays as it is, at
a hidden node.
"""

from __future__ import annotations

import hashlib
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from tieline.importer.circuits import add_branches
from tieline.importer.graph import parts_within
from tieline.importer.injections import add_loads, add_units
from tieline.importer.model import NONE, Model
from tieline.importer.options import Options
from tieline.importer.outsiders import lack_supply
from tieline.importer.refusal import listed


@dataclass(frozen=True)
class TieLine:
    name: str
    label: str
    first: int
    """The half at its first end."""


@dataclass(frozen=True)
class Point:
    bus: int
    names: Sequence[str]
    """Its public name, and then others that a charter may know it by, the likeliest last."""
    drawn: complex = 0j
    """By what lies beyond, in MW and MVAr."""
    is_paired: bool = False
    """The neighbour's side is in the file too."""
    is_dc: bool = False
    holder: dict[str, float] | None = None
    """If what lies beyond holds the voltage, the columns of a unit that does so. Its output is part of `drawn`."""
    line: TieLine | None = None
    """What the two halves make, if the file says."""


def tie_names(names: Sequence[str], options: Options) -> dict[str, str]:
    """A tie's columns for the names of its point. Without the charter, the choice is left to the center."""
    if options.boundaries is not None:
        return {"boundary": next((name for name in names if name in options.boundaries), names[0])}
    return {"boundary": names[0]} | ({"former_boundary": names[-1]} if names[-1] not in ("", names[0]) else {})


def cut_borders(model: Model, points: Sequence[Point], options: Options) -> None:
    if points:
        _Borders(model, points).cut(options)


class _Borders:
    def __init__(self, model: Model, points: Sequence[Point]) -> None:
        self._model, self._points = model, points
        self._lines = self._plain_lines()
        self._spent_buses: list[int] = []
        self._spent_branches: list[int] = []

    def cut(self, options: Options) -> None:
        model, unheld, is_needed = self._model, [], self._are_needed()
        uses = Counter(name for point in self._points for name in set(point.names))
        for point in self._points:
            lines = self._lines.get(point.bus, [])
            lines = self._live(lines) if len(lines) > 1 + point.is_paired else lines
            is_bare = point.is_paired and len(lines) == 2 and not point.drawn and not point.holder
            is_open = not point.is_paired and not point.is_dc
            if is_bare and self._join(lines, point.line):
                self._spent_buses.append(point.bus)
            elif is_open and (is_needed[point.bus] or (options.own and point.names[0])):
                names = [point.names[0], *(name for name in point.names[1:] if uses[name] == 1)]
                if not names[0] or (not options.own and uses[names[0]] > 1):
                    names = [self._made_up_name(point.bus)]
                self._add_tie(point, tie_names(names, options), lines)
                unheld += names[:1] * bool(point.holder and not is_needed[point.bus])
            else:
                self._add_beyond(point, self._lines.get(point.bus, []))
        model.remarks += listed("voltage regulation at the boundary points of ties, left out", unheld)
        model.keep("branch", ~model["branch"].index.isin(self._spent_branches))
        model.keep("bus", ~model["bus"].index.isin(set(self._spent_buses) - set(model["branch"].to_bus)))

    def _are_needed(self) -> Any:
        """By bus, whether its part cannot do without the networks beyond its points. Only a tie can stand for those."""
        model, rows = self._model, self._model["branch"]
        closed = Model(model.tables | {"branch": rows.assign(status=rows.from_closed & rows.to_closed)})
        part = parts_within(closed, np.ones(model.count("bus"), bool))
        points = [point for point in self._points if not point.is_paired and not point.is_dc]
        is_pocket, is_fed = lack_supply(
            model, part, [point.bus for point in points], [-point.drawn.real for point in points]
        )
        has_users = np.isin(part, part[[*model["load"].bus, *model["gen"].bus]])
        return (is_pocket & has_users) | is_fed

    def _made_up_name(self, bus: int) -> str:
        """It goes on the card, so it tells nothing, and is no neighbour's."""
        rows, buses = self._model["branch"], self._model["bus"]
        ends = rows[(rows.from_bus == bus) | (rows.to_bus == bus)]
        own = sorted({*buses.name[ends.from_bus], *buses.name[ends.to_bus], buses.name[bus]})
        return f"unnamed {hashlib.sha256(repr(own).encode()).hexdigest()[:12]}"

    def _live(self, lines: list[int]) -> list[int]:
        """Without spare lines: those that are open at both ends, where their owner has one that is not."""
        rows = self._model["branch"].loc[lines]
        is_live, areas = rows.from_closed | rows.to_closed, self._model["bus"].area.to_numpy()[rows.from_bus]
        return list(rows.index[is_live | ~np.isin(areas, areas[is_live])])

    def _plain_lines(self) -> dict[int, list[int]]:
        """By point that has nothing but lines, those in order of name. Each is turned so that it ends there."""
        model, rows = self._model, self._model["branch"]
        buses = [point.bus for point in self._points]
        starts, ends = rows.from_bus.isin(buses), rows.to_bus.isin(buses)
        has_taps = rows.index.isin(model["tap"].branch if model.count("tap") else [])
        is_plain = (starts != ends) & (rows.rho == 1) & (rows.transformer == NONE) & ~has_taps
        busy = {*rows.from_bus[starts & ~is_plain], *rows.to_bus[ends & ~is_plain]}
        for table in model.tables.keys() - {"branch"}:
            for column, target in model.references(table).items():
                if target == "bus":
                    busy.update(np.intersect1d(model[table][column], buses))

        turned = (is_plain & starts).to_numpy()
        for column in ("bus", "closed", "siemens"):
            one, other = rows[f"from_{column}"], rows[f"to_{column}"]
            rows[f"from_{column}"], rows[f"to_{column}"] = np.where(turned, other, one), np.where(turned, one, other)
        limits = model["limit"]
        limits["end"] = np.where(turned[limits.branch] == (limits.end == "from"), "to", "from")

        lines = rows[is_plain & ~rows.to_bus.isin(busy)].sort_values("name")
        return {bus: list(found) for bus, found in lines.groupby("to_bus").groups.items()}

    def _move_limits(self, line: int, branch: int, end: str) -> None:
        """The model has no flow at the point itself, so a line's limits there hold at its owner's bus."""
        limits = self._model["limit"]
        limits.loc[limits.branch == line, ["branch", "end"]] = branch, end

    def _set(self, branch: int, **columns: Any) -> None:
        for column, value in columns.items():
            self._model["branch"].at[branch, column] = value

    def _join(self, halves: list[int], line: TieLine | None) -> bool:
        """Eliminates the point from the two pi sections. That cannot be done if a live half is open there."""
        first, second = halves[::-1] if line and line.first == halves[1] else halves
        one, other = (self._model["branch"].loc[row].copy() for row in (first, second))
        if any(half.from_closed and not half.to_closed for half in (one, other)):
            return False
        for half, partner in ((one, other), (other, one)):
            if partner.to_closed and not half.to_closed:
                half[["from_siemens", "to_siemens"]] = 0j
        middle, series = one.to_siemens + other.to_siemens, one.ohms + other.ohms
        ohms = series + one.ohms * other.ohms * middle
        name = line.name if line else f"{one['name']} + {other['name']}"
        self._model.joined_halves |= {one["name"]: name, other["name"]: name}
        self._set(
            first,
            name=name,
            label=line.label if line else " + ".join(sorted({one.label, other.label} - {""})),
            to_bus=other.from_bus,
            to_closed=other.from_closed,
            ohms=ohms,
            from_siemens=one.from_siemens + middle * (other.ohms / ohms if ohms else 0.5),
            to_siemens=other.from_siemens + middle * (one.ohms / ohms if ohms else 0.5),
        )
        self._move_limits(first, first, "from")
        self._move_limits(second, first, "to")
        self._spent_branches.append(second)
        return True

    def _is_reached(self, bus: int, through: bool) -> bool:
        """Whether anything is connected to the point. A branch counts as `through` if it is closed at both ends."""
        rows, switches = self._model["branch"], self._model["switch"]
        closed = ((rows.from_bus == bus) & rows.from_closed) | ((rows.to_bus == bus) & rows.to_closed)
        if through:
            closed &= rows.from_closed & rows.to_closed
        return bool(closed.any() or (((switches.from_bus == bus) | (switches.to_bus == bus)) & switches.status).any())

    def _add_tie(self, point: Point, names: dict[str, str], lines: list[int]) -> None:
        """A tie's status is that of its owner's end. Unless one line can be the tie, one of no impedance is added."""
        model = self._model
        line = model["branch"].loc[lines[0]] if len(lines) == 1 else None
        if line is not None and (line.to_closed or not line.from_closed or not (line.from_siemens or line.to_siemens)):
            [tie], bus = lines, line.from_bus
            if not line.to_closed:
                self._set(tie, from_closed=False, from_siemens=0j, to_siemens=0j)
            self._move_limits(tie, tie, "from")
            self._spent_buses.append(point.bus)
        else:
            bus, closed = point.bus, self._is_reached(point.bus, through=False)
            [tie] = add_branches(
                model, [f"{point.names[0] or names['boundary']} tie"], "", (bus, bus), (closed, closed), 0j
            )
        self._set(
            tie,
            to_bus=NONE,
            **names,
            base_kv=model["bus"].base_kv[bus],
            p_mw=point.drawn.real,
            q_mvar=point.drawn.imag,
            vm_pu=point.holder["vg_pu"] if point.holder else 0.0,
        )

    def _join_watchers(self, bus: int) -> None:
        """A control and the node that it watches must be in one center."""
        model, switches = self._model, self._model["switch"]
        if not ((switches.from_bus == bus) | (switches.to_bus == bus)).any():
            for table in filter(model.count, ("tap", "shunt", "gen")):
                rows = model[table][model[table].regulated_bus == bus]
                for own in model["branch"].from_bus[rows.branch] if table == "tap" else rows.bus:
                    model["bus"].at[bus, "area"] = model["bus"].area[own]

    def _add_beyond(self, point: Point, lines: list[int]) -> None:
        model, is_fed = self._model, self._is_reached(point.bus, through=True)
        self._join_watchers(point.bus)
        if len(lines) == 1:
            model["bus"].at[point.bus, "name"] = model["branch"].name[lines[0]] + " boundary"
            model["bus"].at[point.bus, "bay"] = True
            if not model["branch"].from_closed[lines[0]]:
                self._set(lines[0], to_closed=False)
                model.ready |= {model["bus"].name[point.bus]}
        place = [model["bus"].name[point.bus]], point.names[0], point.bus
        made_mvar = point.holder["qg_mvar"] if point.holder else 0.0
        if point.drawn or made_mvar or not point.is_paired:
            add_loads(model, *place, point.drawn.real, point.drawn.imag + made_mvar, is_fed)
        if point.holder:
            add_units(model, *place, is_fed, regulates=True, **point.holder)
            model.external_grids |= set(place[0])
