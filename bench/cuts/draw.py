"""Draws one study for the audit in cuts. Its areas are those of the cut by nearest bus."""

from __future__ import annotations

import csv
from dataclasses import replace
from functools import cache
from pathlib import Path

import numpy as np
from numpy.random import Generator
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components, dijkstra

from bench.strained.events import draw_outages, draw_snapshot
from bench.strained.network import Oracle, balanced
from bench.strained.strain import loaded, narrowed, tightened
from harness.case import Case, Complexes, Indices, read_case, write_case, write_outages
from harness.devices import tables_of
from harness.islands import branch_ends

Pairs = list[tuple[int, int]]
SWITCHINGS = (0, 4, 8, 16)
"""In the snapshot. A quarter as many units trip."""


def _graph(count: int, pairs: Pairs | Indices) -> coo_matrix:
    start, end = np.reshape(pairs, (-1, 2)).astype(int).T
    return coo_matrix((np.ones(len(start)), (start, end)), (count, count))


def nearest_areas(count: int, branches: Pairs | Indices, together: Pairs, random: Generator) -> Indices:
    """By bus: which of a few drawn ones is the fewest branches away. No border parts those that are `together`."""
    groups, group = connected_components(_graph(count, together), directed=False)
    capitals = random.choice(groups, min(groups, random.integers(4, 13)), replace=False)
    hops = dijkstra(
        _graph(groups, group[np.array(branches)]).tocsr(), directed=False, indices=capitals, unweighted=True
    )
    return np.asarray(hops.argmin(axis=0)[group] + 1)


@cache
def _solved(file: Path, oracle: Oracle) -> tuple[Case, Complexes]:
    case = read_case(file)
    if (voltage := oracle.solve(case)) is None:
        raise ValueError(f"the oracle does not solve {file}")
    return balanced(case, voltage), voltage


def draw_from_case(file: Path, oracle: Oracle, outages: int, random: Generator, folder: Path) -> None:
    """The snapshot may have no solution."""
    case, voltage = _solved(file, oracle)
    areas = nearest_areas(len(voltage), np.transpose(branch_ends(case)), [], random)
    case = replace(case, bus=case.bus | {"area": areas.astype(float)})
    write_outages(draw_outages(case, voltage, outages, random), folder / "contingencies.csv")
    case = (narrowed if random.random() < 0.6 else tightened)(case, voltage, random)
    if random.random() < 0.3 and (strain := loaded(case, oracle, random)):
        case = strain[0]
    write_case(case, folder / "case.m", f"Drawn from {file.name}, which names its authors. It describes no real grid.")
    (folder / "snapshots/1.csv").write_text(draw_snapshot(case, random.choice(SWITCHINGS), random))


def _cut_named(tables: dict[str, list[dict[str, str]]], random: Generator) -> None:
    """Substations, switches, taps and remote regulation stay within a center."""
    place = {row["number"]: index for index, row in enumerate(tables["bus"])}
    station = {row["number"]: row.get("substation") for row in tables.get("voltage_level", [])}

    def pairs(table: str, one: str, other: str) -> Pairs:
        return [(place[row[one]], place[row[other]]) for row in tables.get(table, []) if row.get(other) in place]

    first: dict[str, int] = {}
    together = pairs("switch", "from_bus", "to_bus") + pairs("gen", "bus", "regulated_bus")
    together += pairs("shunt", "bus", "regulated_bus")
    branches = {row["number"]: row for row in tables["branch"]}
    for tap in tables.get("tap", []):
        buses = branches[tap["branch"]]["from_bus"], branches[tap["branch"]]["to_bus"], tap.get("regulated_bus")
        together += [(place[buses[0]], place[bus]) for bus in buses[1:] if bus in place]
    for index, row in enumerate(tables["bus"]):
        if name := station.get(row.get("voltage_level", "")):
            together.append((first.setdefault(name, index), index))
    areas = nearest_areas(len(place), pairs("branch", "from_bus", "to_bus"), together, random)
    for row, area in zip(tables["bus"], areas, strict=True):
        row["area"] = str(area)


def draw_from_import(study: Path, outages: int, random: Generator, folder: Path) -> None:
    """The named model itself, with its switches and controls. Ranges narrow about the outputs that it states."""
    tables, kept = tables_of(study / "case.csv"), random.uniform(0.1, 0.6)
    for unit in tables["gen"]:
        low, high = (float(unit[name] or default) for name, default in (("qmin_mvar", "-1e3"), ("qmax_mvar", "1e3")))
        made = min(max(float(unit["qg_mvar"] or 0), low), high)
        unit |= {"qmin_mvar": str(made + kept * (low - made)), "qmax_mvar": str(made + kept * (high - made))}
    _cut_named(tables, random)
    with (folder / "case.csv").open("w") as model:
        model.write((study / "case.csv").read_text().partition("[")[0])
        for name, rows in tables.items():
            if rows:
                model.write(f"[{name}]\n")
                csv.writer(model, lineterminator="\n").writerows([list(rows[0]), *(row.values() for row in rows)])
        model.write("[end]\n")

    header, *listed, end = (study / "contingencies.csv").read_text().splitlines()
    names = list(dict.fromkeys(row[0] for row in csv.reader(listed)))
    chosen = set(random.permutation(names)[:outages])
    lines = [line for line, row in zip(listed, csv.reader(listed), strict=True) if row[0] in chosen]
    (folder / "contingencies.csv").write_text("\n".join([header, *lines, end, ""]))
    running = [unit["number"] for unit in tables["gen"] if unit["status"] == "1"]
    trips = [f"gen,{number},status,0" for number in random.permutation(running)[: random.choice(SWITCHINGS) // 4]]
    (folder / "snapshots/1.csv").write_text("\n".join(["table,element,field,value", *trips, "end,,,", ""]))
