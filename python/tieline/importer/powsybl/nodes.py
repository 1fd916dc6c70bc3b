"""Substations, voltage levels, buses and switches, and where each terminal stands among them."""

from __future__ import annotations

from functools import cached_property
from typing import Any

import numpy as np
import pandas as pd
from pypowsybl.network import Network

from tieline.importer.graph import areas_of, components, cut_off_bays, joined_by
from tieline.importer.model import NONE, OPTIONAL_COLUMNS, Model
from tieline.importer.powsybl.details import Details
from tieline.importer.powsybl.tables import EQUIPMENT, names_of
from tieline.importer.stated_voltages import set_voltages

NODE_BITS = 32
SWITCH_COLUMNS = "name kind open fictitious voltage_level_id node1 node2 bus_breaker_bus1_id bus_breaker_bus2_id"


class Nodes:
    """Adds the tables to the model. A level has either buses, or nodes that its internal connections merge."""

    def __init__(self, network: Network, equipment: dict[str, pd.DataFrame], details: Details, model: Model) -> None:
        self._model, self._equipment = model, equipment
        self._levels = network.get_voltage_levels(all_attributes=True)
        self._has_nodes = (self._levels.topology_kind == "NODE_BREAKER").to_numpy()
        self._add_levels(network)
        switches = network.get_switches(attributes=SWITCH_COLUMNS.split())
        self._add_buses(network)
        self._add_nodes(switches, details)
        self._at = {
            (kind, side): self._locate(
                table[f"voltage_level{side}_id"], table[f"node{side}"], table[f"bus_breaker_bus{side}_id"]
            )
            for kind, table in equipment.items()
            for side in EQUIPMENT[kind][0]
        }
        self._add_switches(switches)
        self._number_areas()
        self._name_busbars()
        self._mark_bays()
        self._start_nodes(network)

    @property
    def kv(self) -> Any:
        return self._model["bus"].base_kv.to_numpy()

    def of(self, kind: str, side: str = "") -> Any:
        """The row of `bus` at each element's terminal."""
        return self._at[kind, side]

    def is_closed(self, kind: str, side: str = "") -> Any:
        """Whether the terminal's own breaker is closed. At a node it has none, and the switches decide."""
        table = self._equipment[kind]
        return ((table[f"node{side}"] >= 0) | table[f"connected{side}"]).to_numpy(bool)

    def are_detailed(self) -> Any:
        """By row of `bus`, whether its breakers are modelled."""
        return self._has_nodes[self._model["bus"].voltage_level]

    def watched(self, elements: Any, merged_buses: Any) -> Any:
        """The row of `bus` at each element's terminal on that merged bus, or NONE."""
        wanted = pd.DataFrame({"element": np.asarray(elements, object), "merged": np.asarray(merged_buses, object)})
        found = self._terminals[self._terminals.element.isin(wanted.element)].drop_duplicates(["element", "merged"])
        return wanted.merge(found, how="left").bus.fillna(NONE).to_numpy(int)

    def voltages(self, network: Network) -> pd.DataFrame:
        """By row of `bus`, the network's present voltage at a terminal that closed switches join it to."""
        terminals = self._terminals
        stored, at = (
            network.get_buses(attributes=["v_mag", "v_angle"]).reindex(terminals.merged),
            terminals.bus.to_numpy(),
        )
        known = pd.DataFrame({"vm_pu": stored.v_mag.to_numpy() / self.kv[at], "va_deg": stored.v_angle.to_numpy()})
        merged = joined_by(self._model, self._model["switch"].status)
        return known.groupby(merged[at]).first().reindex(merged).reset_index(drop=True)

    def first_on(self, merged_buses: pd.Index) -> Any:
        return self._terminals.groupby("merged").bus.min().reindex(merged_buses).to_numpy(int)

    @cached_property
    def _terminals(self) -> pd.DataFrame:
        columns: list[list[Any]] = [[], [], []]
        for (kind, side), buses in self._at.items():
            table = self._equipment[kind]
            for column, part in zip(columns, (table.index, table[f"bus{side}_id"], buses), strict=True):
                column.append(np.asarray(part, int if part is buses else object))
        return pd.DataFrame(dict(zip(("element", "merged", "bus"), map(np.concatenate, columns), strict=True)))

    def _add_levels(self, network: Network) -> None:
        substations = network.get_substations(attributes=["name", "country"])
        self._model.add("substation", name=names_of(substations.index), label=substations.name)
        self._model.add(
            "voltage_level",
            name=names_of(self._levels.index),
            label=self._levels.name,
            substation=substations.index.get_indexer(self._levels.substation_id),
        )
        areas = network.get_areas(attributes=["area_type"])
        members = network.get_areas_voltage_levels()
        members = members[members.index.isin(areas.index[areas.area_type == "ControlArea"])]
        if len(members):
            owners = self._levels.index.map(dict(zip(members.voltage_level_id, members.index, strict=True)))
        else:
            owners = self._levels.substation_id.map(substations.country.where(substations.country != ""))
        self._owners = np.asarray(owners, dtype=object)

    def _add(self, names: Any, labels: Any, level: Any, kv: Any = np.nan, degrees: Any = np.nan) -> Any:
        levels = self._levels.iloc[level]
        nominal = levels.nominal_v.to_numpy()
        return self._model.add(
            "bus",
            name=names,
            label=labels,
            base_kv=nominal,
            voltage_level=level,
            area=1,
            vmin_pu=np.nan_to_num(levels.low_voltage_limit / nominal),
            vmax_pu=np.nan_to_num(levels.high_voltage_limit / nominal),
            vm_pu=kv / nominal,
            va_deg=degrees,
            status=True,
            busbar=False,
            hidden=False,
            **OPTIONAL_COLUMNS["bus"],
        )

    def _add_buses(self, network: Network) -> None:
        buses = network.get_bus_breaker_view_buses(attributes=["name", "v_mag", "v_angle", "voltage_level_id"])
        level = self._levels.index.get_indexer(buses.voltage_level_id)
        buses, level = buses[~self._has_nodes[level]], level[~self._has_nodes[level]]
        self._buses = buses.index
        self._add(names_of(buses.index), buses.name, level, buses.v_mag, buses.v_angle)

    def _keys(self, levels: Any, nodes: Any) -> Any:
        """Negative where the level has buses."""
        nodes = np.asarray(nodes, dtype=int)
        return np.where(nodes < 0, NONE, self._levels.index.get_indexer(levels) << NODE_BITS | nodes)

    def _add_nodes(self, switches: pd.DataFrame, details: Details) -> None:
        links = pd.DataFrame(details.connections, columns=["level", "one", "other"])
        ends = [self._keys(links.level, links.one), self._keys(links.level, links.other)]
        used = [self._keys(switches.voltage_level_id, switches[f"node{side}"]) for side in "12"]
        for kind, table in self._equipment.items():
            used += [self._keys(table[f"voltage_level{side}_id"], table[f"node{side}"]) for side in EQUIPMENT[kind][0]]
        keys = np.concatenate(ends + used)
        self._nodes = np.unique(keys[keys >= 0])
        merged = components(len(self._nodes), *(np.searchsorted(self._nodes, end) for end in ends))
        self._row_of_node = np.append(len(self._buses) + merged, NONE)
        level, node = np.divmod(self._nodes[np.unique(merged, return_index=True)[1]], 1 << NODE_BITS)
        names = names_of(self._levels.index)[level] + ":" + node.astype(str).astype(object)
        self._add(names, self._levels.name.to_numpy()[level], level)

    def _locate(self, levels: Any, nodes: Any, buses: Any) -> Any:
        keys = self._keys(levels, nodes)
        return np.where(keys < 0, self._buses.get_indexer(buses), self._row_of_node[np.searchsorted(self._nodes, keys)])

    def _add_switches(self, switches: pd.DataFrame) -> None:
        one, other = (
            self._locate(switches.voltage_level_id, switches[f"node{side}"], switches[f"bus_breaker_bus{side}_id"])
            for side in "12"
        )
        # A load break switch clears no fault.
        kinds = np.where(switches.fictitious, "link", np.where(switches.kind == "BREAKER", "breaker", "disconnector"))
        self._model.add(
            "switch",
            name=names_of(switches.index),
            label=switches.name,
            from_bus=one,
            to_bus=other,
            status=~switches.open.astype(bool),
            kind=kinds,
        )

    def _number_areas(self) -> None:
        buses, switches = self._model["bus"], self._model["switch"]
        pairs = [(self.of(kind, "1"), self.of(kind, side)) for kind, side in self._at if side in ("2", "3")]
        one, other = np.hstack(pairs)
        buses["area"] = areas_of(self._owners[buses.voltage_level], (switches.from_bus, switches.to_bus), (one, other))

    def _name_busbars(self) -> None:
        busbars, buses = self._equipment["busbar_sections"], self._model["bus"]
        rows, first = np.unique(self.of("busbar_sections"), return_index=True)
        buses.loc[rows, "name"] = names_of(busbars.index[first])
        buses.loc[rows, "label"] = busbars.name.to_numpy()[first]
        buses.loc[rows, "busbar"] = True

    def _mark_bays(self) -> None:
        """Nodes with no busbar or branch. PowSyBl also counts a converter as a branch for the devices beside it."""
        if not self._has_nodes.any():
            return
        buses = self._model["bus"]
        carriers = [
            at for (kind, side), at in self._at.items() if side or kind in ("busbar_sections", "boundary_lines")
        ]
        buses["bay"] = self.are_detailed() & ~buses.index.isin(np.concatenate(carriers))
        connected = buses.index.isin(self._terminals.bus[self._terminals.merged != ""])
        buses["bay"] &= ~(connected & cut_off_bays(self._model))

    def _start_nodes(self, network: Network) -> None:
        buses = self._model["bus"]
        state = self.voltages(network) if self._has_nodes.any() else buses[["vm_pu", "va_deg"]]
        set_voltages(self._model, state, buses.voltage_level)
