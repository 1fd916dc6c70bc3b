"""A case's substations. Each bus that has nodes gives way to them, and its equipment moves to its terminals."""

from __future__ import annotations

import re
from collections import defaultdict
from itertools import permutations
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.circuits import add_impedances
from tieline.importer.graph import components, joined_by
from tieline.importer.model import BASE_MVA, NONE, Model
from tieline.importer.raw_case import THREE_WINDINGS, TITLES, Case, key_of, rows_in, titles_of
from tieline.importer.refusal import listed, refuse

TERMINAL_TYPES = {
    "L": TITLES["load"],
    "F": TITLES["fixshunt"],
    "S": TITLES["swshunt"],
    "M": TITLES["generator"],
    "B": TITLES["acline"],
    "2": TITLES["transformer"],
    "3": THREE_WINDINGS,
    "D": TITLES["twotermdc"],
    "V": TITLES["vscdc"],
    "A": TITLES["facts"],
}
BREAKER = 2
TERMINALS = [
    ("branch", "from_bus"),
    ("branch", "to_bus"),
    *((table, "bus") for table in ("load", "shunt", "gen", "dc_terminal")),
]


def _titles_at(terminal: Any) -> set[str]:
    """The equipment may have its buses in any order."""
    form = re.sub(r"{(?!.bus)\w+}", "{name}", TERMINAL_TYPES.get(terminal.type.strip().upper(), ""))
    buses = [abs(int(bus)) for bus in (terminal.ibus, terminal.jbus, terminal.kbus)][: form.count("bus}")]
    orders = (dict(zip(("ibus", "jbus", "kbus"), order, strict=False)) for order in permutations(buses))
    return {key_of(form.format(name=terminal.eqid, **order)) for order in orders}


class Nodes:
    """Changes the model, and then tells where in it a bus or a node of the case is."""

    def __init__(self, case: Case, model: Model) -> None:
        self._case, self._model = case, model
        self._nodes = case["subnode"].sort_values(["isub", "inode"], ignore_index=True)
        self._names = dict(zip(case["bus"].ibus, case["bus"].title, strict=True))
        """By bus, what stands for it where no node is stated."""
        self.switches = pd.DataFrame()
        """Their records. One that is not `is_inner` has become a branch."""
        if self._nodes.empty:
            return
        self._nodes["bus"] = rows_in(model, "bus", case.of_buses("title", self._nodes.ibus))
        switches, terminals = case["subswd"], case["subterm"]
        ends = self._find(switches, "inode"), self._find(switches, "jnode")
        used = self._find(terminals, "inode")
        self._add_nodes(self._add_levels(components(len(self._nodes), *ends)), used)
        self._add_switches(*(self._nodes.iloc[end].reset_index(drop=True) for end in ends))
        self._move_terminals(terminals, used)
        model.keep("bus", ~model["bus"].index.isin(self._nodes.bus))
        for table, owner in (("voltage_level", "bus"), ("substation", "voltage_level")):
            model.keep(table, model[table].index.isin(model[owner][table]))
        case.nodes = {int(bus): list(names) for bus, names in self._nodes.groupby("ibus").title}

    def at(self, buses: Any, nodes: Any) -> Any:
        """Rows of `bus`, with NONE for a bus that the case lacks."""
        named = dict(zip(zip(self._nodes.ibus, self._nodes.inode, strict=True), self._nodes.title, strict=True))
        names = [named.get(place) or self._names.get(place[0], "") for place in zip(buses, nodes, strict=True)]
        return pd.Index(self._model["bus"].name).get_indexer(names)

    def are_detailed(self) -> Any:
        return self._model["bus"].name.isin(self._nodes.title).to_numpy()

    def _find(self, rows: pd.DataFrame, column: str) -> Any:
        known = pd.MultiIndex.from_frame(self._nodes[["isub", "inode"]])
        found = known.get_indexer(pd.MultiIndex.from_frame(rows[["isub", column]]))
        lacking = titles_of(rows[found == NONE], f"node {{{column}}} of substation {{isub}}")
        refuse("nodes that are used and not listed", lacking)
        return found

    def _add_levels(self, yards: Any) -> Any:
        """A level is named by the lowest bus of each of its yards, and so keeps its name when one runs split."""
        nodes, stations = self._nodes, self._case["sub"]
        refuse("substation numbers that are used twice", stations.isub[stations.isub.duplicated()].astype(int))
        refuse("nodes of a substation that the file lacks", nodes.title[~nodes.isub.isin(stations.isub)])
        spread = nodes.groupby("ibus").isub.nunique()
        refuse("buses with nodes in several substations", spread.index[spread > 1].astype(int))
        rows = self._model.add("substation", name=titles_of(stations, "Sub{isub}"), label=stations.name)
        nodes["kv"] = self._model["bus"].base_kv.to_numpy()[nodes.bus]
        lowest = nodes.ibus.groupby([yards, nodes.kv]).transform("min").astype(int)
        levels = lowest.groupby([nodes.isub, nodes.kv], sort=False)
        names = levels.agg(lambda buses: "VL" + "-".join(map(str, sorted(set(buses)))))
        station = rows[pd.Index(stations.isub).get_indexer(names.index.get_level_values(0))]
        nodes["level"] = names.to_numpy()[levels.ngroup()]
        return self._model.add("voltage_level", name=names, label="", substation=station)[levels.ngroup()]

    def _add_nodes(self, levels: Any, used: Any) -> None:
        """Each has its own bus's area and limits. One without equipment counts as a busbar."""
        nodes = self._nodes
        buses, is_busbar = self._model["bus"].iloc[nodes.bus].reset_index(drop=True), ~nodes.index.isin(used)
        nodes["title"] = np.where(is_busbar, *(titles_of(nodes, f"{{level}}{s}{{inode}}") for s in ("-Busbar-", ":")))
        has_voltage = (nodes.vm > 0) & nodes.va.notna() & ((nodes.vm != 1) | (nodes.va != 0))
        rows = buses.assign(
            name=nodes.title,
            label=nodes.name,
            voltage_level=levels,
            busbar=is_busbar,
            status=buses.status & (nodes.stat != 0),
            vm_pu=nodes.vm.where(has_voltage, buses.vm_pu),
            va_deg=nodes.va.where(has_voltage, buses.va_deg),
        )
        nodes["row"], nodes["area"] = self._model.add("bus", **dict(rows.items())), buses.area

    def _add_switches(self, one: pd.DataFrame, other: pd.DataFrame) -> None:
        """The model has no switch between two areas or voltages, so such a one is a branch of its reactance."""
        switches = self._case["subswd"].assign(level=one.level, one=one.row, other=other.row)
        switches["title"] = titles_of(switches, "{level}-Sw-{inode}-{jnode}-{swdid}")
        switches["is_inner"] = (one.area == other.area) & (one.kv == other.kv)
        switches = switches.sort_values("title")
        refuse("switches that repeat an identifier", switches.title[switches.title.duplicated()])
        self.switches = switches.assign(from_kv=one.kv, to_kv=other.kv)
        inner, outer = switches[switches.is_inner], switches[~switches.is_inner]
        self._model.add(
            "switch",
            name=inner.title,
            label=inner.name,
            from_bus=inner.one,
            to_bus=inner.other,
            status=inner.stat != 0,
            kind=np.where(inner.type == BREAKER, "breaker", "disconnector"),
        )
        impedance = 1j * outer.xpu.to_numpy() * BASE_MVA / self._case.base_mva
        add_impedances(self._model, outer.title, outer.one, outer.other, impedance, tap=1.0, status=outer.stat != 0)

    def _main_nodes(self, used: Any) -> pd.DataFrame:
        """Of each bus, the first node of the part that has the most equipment."""
        part = joined_by(self._model, self._model["switch"].status)[self._nodes.row]
        nodes = self._nodes.assign(weight=np.bincount(part[used], minlength=part.max() + 1)[part])
        return nodes.sort_values(["stat", "weight"], ascending=False, kind="stable").drop_duplicates("ibus")

    def _move_terminals(self, terminals: pd.DataFrame, used: Any) -> None:
        model, main, nodes = self._model, self._main_nodes(used), self._nodes.iloc[used]
        self._names.update(zip(main.ibus, main.title, strict=True))
        main_row, own, unplaced = dict(zip(main.bus, main.row, strict=True)), set(main.bus[main.is_own]), []
        stated: dict[tuple[str, int], list[int]] = defaultdict(list)
        for terminal, bus, row in zip(terminals.itertuples(), nodes.bus, nodes.row, strict=True):
            for title in _titles_at(terminal):
                stated[title, bus].append(row)
        for table, column in (each for each in TERMINALS if model.count(each[0])):
            buses, names = model[table][column].to_numpy(int, copy=True), model[table].name.to_numpy()
            for index in np.flatnonzero(np.isin(buses, main.bus)):
                rows = stated[re.sub(r"winding\d$|(?<=[^-])#\d+$", "", key_of(names[index])), buses[index]]
                if not rows and buses[index] in own:
                    unplaced.append(names[index])
                buses[index] = rows.pop(0) if rows else main_row[buses[index]]
            model[table][column] = buses
        model.remarks += listed("equipment without a terminal in its substation, put on the main busbar", unplaced)
        first = model["branch"][model["branch"].transformer != NONE].drop_duplicates("to_bus")
        model["bus"].loc[first.to_bus, "voltage_level"] = model["bus"].voltage_level.to_numpy()[first.from_bus]
