"""Where each terminal stands. No steady state changes that, so it is worked out once for each equipment."""

from __future__ import annotations

from collections import Counter
from functools import cached_property
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.cgmes.classes import LINES, MARKERS, POINT_NODE, SWITCHES, TERMINAL_COUNTS
from tieline.importer.cgmes.objects import Objects
from tieline.importer.graph import areas_of, components, spread
from tieline.importer.model import NONE
from tieline.importer.refusal import listed, refuse

CONTAINER = "ConnectivityNode.ConnectivityNodeContainer TopologicalNode.ConnectivityNodeContainer"


def windings_of(objects: Objects) -> dict[str, list[str]]:
    """By transformer, its ends in their order."""
    ends, stated = objects.of("PowerTransformerEnd"), objects.having("PowerTransformerEnd.PowerTransformer")
    number = dict(zip(ends, objects.required("TransformerEnd.endNumber", ends), strict=True))
    windings = {
        name: sorted((end for end in stated.get(name, ()) if end in number), key=number.__getitem__)
        for name in objects.of("PowerTransformer")
    }
    odd = (name for name, ends in windings.items() if len(ends) not in (2, 3))
    refuse("transformers that have neither two windings nor three", odd)
    return windings


class Layout:
    """Its buses are the connectivity nodes if it is `detailed`, and else the topological nodes."""

    def __init__(self, objects: Objects, detailed: bool, countries: dict[str, str]) -> None:
        self._objects, self.detailed = objects, detailed
        self.remarks: list[str] = []
        self.terminals = self._order_terminals()
        self._node_of = self._place_terminals()
        self._require_places()
        points = self._name_points()
        used = {
            node
            for terminal, node in self._node_of.items()
            if node not in points or self.owner(terminal)[1] not in ("EquivalentInjection", *MARKERS)
        }
        self._node_of = {terminal: node for terminal, node in self._node_of.items() if node in used}
        if not detailed:
            buses = objects.of("TopologicalNode")
            used |= set(buses[objects.classes_of(objects.texts(CONTAINER, buses)) == "VoltageLevel"]) - points.keys()
        self.unknown_points = sorted(used - objects.classes.keys())
        """Nodes that no file defines, and that only their equivalent injections show to be boundary points."""
        points |= {node: ([""], False) for node in self.unknown_points}
        defined = (node for node in objects.of("ConnectivityNode", "TopologicalNode") if node in used)
        self.nodes = pd.Index([*defined, *self.unknown_points])
        self._bus_of = dict(zip(self._node_of, self.nodes.get_indexer(list(self._node_of.values())), strict=True))
        self.points = {self.nodes.get_loc(node): point for node, point in points.items() if node in used}
        """By bus: the boundary point's names, and whether it is of a DC link."""
        self.at: list[list[str]] = [[] for _ in self.nodes]
        """By bus, its terminals."""
        for terminal, bus in self._bus_of.items():
            self.at[bus].append(terminal)
        carriers = objects.of("BusbarSection", "PowerTransformer", *LINES)
        self.carrier_buses = self.buses([each for name in carriers for each in self.terminals.get(name, ())])
        """Those that have a busbar or a branch."""

        containers = objects.texts(CONTAINER, self.nodes)
        self.levels = np.array([objects["Bay.VoltageLevel"].get(each, each) for each in containers], dtype=object)
        stations = [objects["VoltageLevel.Substation"].get(each, each) for each in self.levels]
        self.is_point = np.isin(np.arange(len(self.nodes)), list(self.points))
        self.regions = np.where(self.is_point, "", objects.texts("Substation.Region", stations))
        one, other = self._links(*SWITCHES)
        inner = ~self.is_point[one] & ~self.is_point[other]
        self.kv = self._nominal_kv(components(len(self.nodes), one[inner], other[inner]))
        self.areas = self._areas(countries, (one[inner], other[inner]))

    @cached_property
    def parts(self) -> Any:
        """By bus, a label of what can hang together without passing a boundary point."""
        one, other = self._links(*SWITCHES, *LINES, "PowerTransformer")
        inner = ~self.is_point[one] & ~self.is_point[other]
        return components(len(self.nodes), one[inner], other[inner])

    @cached_property
    def stated_kv(self) -> Any:
        """By bus, its own nominal voltage, where `kv` is a neighbour's of the same class, such as 380 for 400."""
        own = self._base_kv("VoltageLevel.BaseVoltage", self.levels)
        own = np.where(np.isnan(own), self._base_kv("TopologicalNode.BaseVoltage", self.nodes), own)
        return np.where(np.isclose(own, self.kv, rtol=0.2), own, self.kv)

    def ends(self, equipment: Any, side: int = 0) -> Any:
        """The terminal of each."""
        return np.array([self.terminals[each][side] for each in equipment], dtype=object)

    def buses(self, terminals: Any) -> Any:
        return np.array([self._bus_of.get(each, NONE) for each in terminals], dtype=int)

    def owner(self, terminal: str) -> tuple[str, str]:
        """Its equipment, and the class of that."""
        equipment = self._objects["Terminal.ConductingEquipment"].get(terminal, "")
        return equipment, self._objects.classes.get(equipment, "")

    def is_placed(self, equipment: str, count: int) -> bool:
        terminals = self.terminals.get(equipment, [])
        return len(terminals) == count and all(each in self._node_of for each in terminals)

    def in_series(self, terminal: str) -> list[tuple[str, int]]:
        """The terminals of other equipment than switches that carry its very flow, each with the sign of that."""
        equipment, kind = self.owner(terminal)
        if kind in MARKERS or terminal not in self._bus_of:
            return []
        ends = self.terminals[equipment] if kind in SWITCHES and self.is_placed(equipment, 2) else [terminal]
        found = ((self._only_feeder(end), -1 if end == terminal else 1) for end in ends)
        return [(feeder, sign) for feeder, sign in found if feeder]

    def _only_feeder(self, start: str) -> str:
        """Follows a chain of switches away from the terminal, unless it forks."""
        passed = set()
        while start not in passed:
            passed.add(start)
            aside = *MARKERS, "GroundDisconnector"
            ahead = [
                each for each in self.at[self._bus_of[start]] if each != start and self.owner(each)[1] not in aside
            ]
            if len(ahead) != 1:
                break
            equipment, kind = self.owner(ahead[0])
            if kind not in SWITCHES or not self.is_placed(equipment, 2):
                return str(ahead[0])
            [start] = set(self.terminals[equipment]) - set(ahead)
        return ""

    def _order_terminals(self) -> dict[str, list[str]]:
        objects = self._objects
        names = list(objects["Terminal.ConductingEquipment"])
        number = dict(zip(names, objects.numbers("ACDCTerminal.sequenceNumber", names, np.inf).tolist(), strict=True))
        terminals = {
            equipment: sorted(own, key=lambda terminal: (number[terminal], terminal))
            for equipment, own in objects.having("Terminal.ConductingEquipment").items()
        }
        windings = windings_of(objects).items()
        return terminals | {name: list(objects.texts("TransformerEnd.Terminal", ends)) for name, ends in windings}

    def _place_terminals(self) -> dict[str, str]:
        objects, placed = self._objects, {}
        nodes, buses = objects["Terminal.ConnectivityNode"], objects["Terminal.TopologicalNode"]
        bus_of_node = {nodes[each]: bus for each, bus in buses.items() if each in nodes}
        bus_of_node |= objects["ConnectivityNode.TopologicalNode"]
        node_of_bus = {bus: node for node, bus in bus_of_node.items()}
        for terminal in objects["Terminal.ConductingEquipment"]:
            node, bus = nodes.get(terminal, ""), buses.get(terminal, "")
            placed[terminal] = (
                (node or node_of_bus.get(bus, bus)) if self.detailed else (bus or bus_of_node.get(node, node))
            )
        known = {
            node
            for each, node in placed.items()
            if node and node not in objects.classes and self.owner(each)[1] == "EquivalentInjection"
        }
        known.update(objects.of("ConnectivityNode", "TopologicalNode"))
        return {terminal: node for terminal, node in placed.items() if node in known}

    def _require_places(self) -> None:
        """A switch that lacks a node matters only while it is closed."""
        counts = {
            name: len(self.terminals[name]) if kind == "PowerTransformer" else TERMINAL_COUNTS[kind]
            for kind in ("PowerTransformer", *TERMINAL_COUNTS)
            if kind not in SWITCHES
            for name in self._objects.of(kind)
        }
        lost = (name for name, count in counts.items() if not self.is_placed(name, count))
        refuse("equipment that lacks a terminal, or whose node is in no file", sorted(lost))

    def _name_points(self) -> dict[str, tuple[list[str], bool]]:
        """Neighbours must arrive at one name, whichever of a point's two nodes their files use."""
        objects, stated = self._objects, self._objects[POINT_NODE]
        refuse("boundary points without a node", (each for each in objects.of("BoundaryPoint") if each not in stated))
        flag = "ConnectivityNode.boundaryPoint TopologicalNode.boundaryPoint"
        marked = np.array(list(objects[flag]), dtype=object)
        flagged = set(marked[objects.flags(flag, marked)])
        twins = {node: bus for node, bus in objects["ConnectivityNode.TopologicalNode"].items() if node in flagged}
        forms = [[node] for node in dict.fromkeys(stated.values()) if node not in flagged]
        forms += [[twins[node], node] if node in twins else [node] for node in sorted(flagged - set(twins.values()))]
        marker = {node: point for point, node in stated.items()}
        points: dict[str, tuple[list[str], bool]] = {}
        uses = Counter(objects.labels([nodes[0] for nodes in forms]))
        for nodes in forms:
            names = list(objects.labels(nodes))
            if not names[0] or uses[names[0]] > 1:
                names.insert(0, f"{names[0]} {nodes[0]}".strip())
            names += [*objects.labels(nodes[:1])] * (not self.detailed)
            is_said = any(text.startswith("HVDC") for text in objects.texts("IdentifiedObject.description", nodes))
            [is_dc] = objects.flags("BoundaryPoint.isDirectCurrent", [marker.get(nodes[-1])], is_said)
            points |= dict.fromkeys(nodes, (names, bool(is_dc)))
        return points

    def _links(self, *classes: str) -> tuple[Any, Any]:
        """The buses that such equipment joins."""
        ends = (self.terminals.get(each, []) for each in self._objects.of(*classes))
        pairs = self.buses([end for own in ends for other in own[1:] for end in (own[0], other)]).reshape(-1, 2)
        one, other = pairs[(pairs != NONE).all(axis=1)].T
        return one, other

    def _base_kv(self, attribute: str, names: Any) -> Any:
        kv = self._objects.numbers("BaseVoltage.nominalVoltage", self._objects.texts(attribute, names))
        return np.where(kv > 0, kv, np.nan)

    def _nominal_kv(self, joined: Any) -> Any:
        """A node outside any voltage level takes that of its neighbours, and switches need one at both ends."""
        of_level = self._base_kv("VoltageLevel.BaseVoltage", self.levels)
        stated = np.where(self.is_point, np.nan, of_level)
        is_level = (self._objects.classes_of(self.levels) == "VoltageLevel") & ~self.is_point
        refuse("voltage levels whose nominal voltage is in no file", self.levels[is_level & np.isnan(stated)])
        order = np.argsort(self.levels, kind="stable")
        first = pd.Series(stated[order]).groupby(joined[order]).first()
        one, other = (joined[end] for end in self._links(*SWITCHES, *LINES))
        kv = spread(first, one, other)

        ends = self._objects.of("PowerTransformerEnd")
        own = np.append(np.fmax(of_level, self._base_kv("TopologicalNode.BaseVoltage", self.nodes)), np.nan)
        base, rated = self._base_kv("TransformerEnd.BaseVoltage", ends), "PowerTransformerEnd.ratedU"
        at = self.buses(self._objects.texts("TransformerEnd.Terminal", ends))
        for hint in (base, self._objects.numbers(rated, ends)):
            own[at] = np.where(np.isnan(own[at]), hint, own[at])
        kv = spread(np.where(np.isnan(kv), pd.Series(own[:-1]).groupby(joined).first(), kv), one, other)[joined]
        refuse("nodes without a nominal voltage", self.nodes[~(kv > 0)])
        self.remarks += listed(
            "voltage levels that take the nominal voltage of another, to which a switch joins them",
            self.levels[(kv != stated) & ~np.isnan(stated)],
        )
        return kv

    def _areas(self, countries: dict[str, str], switches: tuple[Any, Any]) -> Any:
        owners = pd.Series(self.regions).map(countries).groupby(components(len(self.nodes), *switches))
        return areas_of(owners.transform("first"), switches, self._links(*SWITCHES, *LINES, "PowerTransformer"))
