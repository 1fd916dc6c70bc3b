"""Which buses of a whole network are alive, and together."""

from __future__ import annotations

from dataclasses import dataclass, replace

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from harness.case import ISOLATED, REFERENCE, Case, Indices, Mask

DARK = -1
MAIN = 0


def branch_ends(case: Case) -> tuple[Indices, Indices]:
    return case.positions(case.branch["from"]), case.positions(case.branch["to"])


def parts(case: Case) -> Indices:
    """By bus, a number for each set that closed branches join."""
    (start, end), present = branch_ends(case), case.bus["type"] != ISOLATED
    closed = (case.branch["status"] > 0) & present[start] & present[end]
    links = coo_matrix((closed[closed], (start[closed], end[closed])), shape=(len(present), len(present)))
    return np.asarray(connected_components(links, directed=False)[1], np.int64)


def _powered_parts(case: Case, part: Indices) -> Indices:
    """Those with a running unit, by load, then by the first reference bus, then by the largest unit and its row."""
    bus, gen, at = case.bus, case.gen, case.positions(case.gen["bus"])
    units = np.flatnonzero((gen["status"] > 0) & (gen.get("compensator", 0) == 0) & (bus["type"][at] != ISOLATED))
    load_w = np.bincount(part, np.round(1e6 * np.abs(bus["pd"])))
    np.add.at(load_w, part[at[units]], np.round(1e6 * np.maximum(-gen["pg"][units], 0)))
    references = np.flatnonzero(bus["type"] == REFERENCE)
    first_reference = np.full(len(load_w), len(part))
    np.minimum.at(first_reference, part[references], references)
    powered, by_size = np.unique(part[at[units[np.argsort(-gen["pmax"][units], kind="stable")]]], return_index=True)
    return np.asarray(powered[np.lexsort((by_size, first_reference[powered], -load_w[powered]))])


@dataclass(frozen=True)
class Islands:
    of_bus: Indices
    """MAIN, a higher number, or DARK."""

    @property
    def count(self) -> int:
        return int(self.of_bus.max()) + 1

    @staticmethod
    def of(case: Case, base: Islands | None = None) -> Islands:
        """Every island with a running unit or, after an outage, the main part of each in `base`, under its number."""
        part = parts(case)
        powered, label = _powered_parts(case, part), np.full(len(part), DARK)
        if base is None:
            label[powered] = np.arange(len(powered))
        else:
            before = np.empty_like(label)
            before[part] = base.of_bus
            islands, first = np.unique(before[powered], return_index=True)
            label[powered[first]] = islands
        return Islands(label[part])

    def running_lines(self, case: Case) -> Mask:
        """The DC lines that are in service, and alive at both ends."""
        start, end = (self.of_bus[case.positions(case.dcline[side])] for side in ("from", "to"))
        return np.asarray((case.dcline["status"] > 0) & (start != DARK) & (end != DARK))


def with_terminals_as_units(case: Case, islands: Islands) -> Case:
    """After the generators come the DC lines' from ends and then their to ends, marked in the column `terminal`."""
    line, count = case.dcline, len(case.dcline["pf"])
    ends = {
        "bus": (line["from"], line["to"]),
        "pg": (-line["pf"], line["pf"] - line["loss0"] - line["loss1"] * line["pf"]),
        "qg": (line["qf"], line["qt"]),
        "qmax": (line["qmaxf"], line["qmaxt"]),
        "qmin": (line["qminf"], line["qmint"]),
        "vg": (line["vf"], line["vt"]),
        "status": (islands.running_lines(case),) * 2,
        "terminal": (np.ones(count),) * 2,
    }
    gen = {"terminal": np.zeros(len(case.gen["bus"]))} | case.gen
    gen = {name: np.concatenate([own, *ends.get(name, [np.zeros(2 * count)])]) for name, own in gen.items()}
    return replace(case, gen=gen, dcline={name: column[:0] for name, column in line.items()})
