"""PowSyBl's boundary lines, as ordinary branches to boundary points."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from pypowsybl.network import Network

from tieline.importer.borders import Point, TieLine
from tieline.importer.circuits import add_branches, add_hidden_buses, complex_of
from tieline.importer.model import Model
from tieline.importer.powsybl.nodes import Nodes
from tieline.importer.powsybl.tables import names_of
from tieline.importer.refusal import listed


def add_boundary_lines(
    network: Network, lines: pd.DataFrame, nodes: Nodes, model: Model, is_own: bool
) -> tuple[Any, list[Point]]:
    """Gives their branches, and the points.

    In IIDM each line has its own injection, which counts until it is paired, and all its charging at its own bus. In
    UCTE-DEF it is a line like any other, and the injection is the X-node's, which PowSyBl copies to each line there.
    """
    is_ucte, names, keys = network.source_format == "UCTE", names_of(lines.index), names_of(lines.pairing_key)
    near, closed = nodes.of("boundary_lines"), nodes.is_closed("boundary_lines")
    lone = np.where(is_own & (keys != ""), "point " + keys, names)
    meeting = pd.factorize(keys if is_ucte else np.where(lines.paired, lines.tie_line_id, lone))[0]
    first = np.unique(meeting, return_index=True)[1]
    far = add_hidden_buses(model, near[first], names[first] + " boundary", label=keys[first])
    siemens = complex_of(lines, "g", "b")
    ends = ((closed, closed), (siemens / 2, siemens / 2)) if is_ucte else ((closed, True), (siemens, 0j))
    rows = add_branches(model, names, lines.name, (near, far[meeting]), ends[0], complex_of(lines, "r", "x"), ends[1])

    sources = network.get_boundary_lines_generation().reindex(lines.index)
    holds = sources.voltage_regulator_on.eq(True).to_numpy()
    made = complex_of(sources[["target_p", "target_q"]].fillna(0), "target_p", "target_q")
    drawn, areas = complex_of(lines, "p0", "q0") - made, model["bus"].area.to_numpy()[near]
    is_dc = lines.reindex(columns=["isHvdc"]).isHvdc.to_numpy() == "true"
    paired, connected, points = lines.paired.to_numpy(bool), lines.connected.to_numpy(bool), []
    pairs = network.get_tie_lines()[: 0 if is_ucte else None]
    halves = rows[lines.index.get_indexer(pairs.boundary_line1_id)]
    whole = dict(zip(pairs.index, map(TieLine, names_of(pairs.index), pairs.name, halves), strict=True))
    for index, (bus, line) in enumerate(zip(far, first, strict=True)):
        here = np.flatnonzero(meeting == index)
        is_paired = len(set(areas[here])) > 1 if is_ucte else paired[line]
        counted = here[:1] if is_ucte or not connected[here].any() else here[connected[here]]
        counted = counted[: 0 if is_paired and not is_ucte else None]
        holder = None
        for each in counted[holds[counted]][:1]:
            holder = {"vg_pu": sources.target_v.iloc[each] / nodes.kv[bus], "qg_mvar": made[each].imag}
        tie_line = whole.get(lines.tie_line_id.iloc[line])
        points.append(Point(bus, [keys[line]], drawn[counted].sum(), is_paired, is_dc[line], holder, tie_line))
    held = (point.names[0] or names[line] for point, line in zip(points, first, strict=True) if point.holder)
    model.remarks += listed("reactive limits of units at boundary points, left out", held)
    return rows, points
