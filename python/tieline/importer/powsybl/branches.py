"""Lines, transformers and boundary lines, with their tap changers."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from pypowsybl.network import Network

from tieline.importer.borders import Point
from tieline.importer.circuits import add_branches, add_three_windings, add_two_windings, complex_of, tap_steps
from tieline.importer.model import NONE, Model
from tieline.importer.positions import present_positions
from tieline.importer.powsybl.boundaries import add_boundary_lines
from tieline.importer.powsybl.details import Details
from tieline.importer.powsybl.limits import add_limits
from tieline.importer.powsybl.nodes import Nodes
from tieline.importer.powsybl.tables import is_current, names_of
from tieline.importer.refusal import listed


class Branches:
    def __init__(self, network: Network, equipment: dict[str, pd.DataFrame], nodes: Nodes, model: Model) -> None:
        self._network, self._equipment, self._nodes, self._model = network, equipment, nodes, model
        self._ends: list[pd.DataFrame] = []

    def add_all(self, details: Details, is_own: bool) -> list[Point]:
        self._add_lines()
        self._add_transformers()
        lines = self._equipment["boundary_lines"]
        rows, points = add_boundary_lines(self._network, lines, self._nodes, self._model, is_own)
        self._note_ends(lines.index, "NONE", rows, "from")
        ends = pd.concat(self._ends, ignore_index=True)
        add_limits(self._network, details.limits, ends, self._model)
        self._add_ratio_taps(ends)
        self._add_phase_taps(ends)
        return points

    def _note_ends(self, elements: Any, side: str, branches: Any, end: str) -> None:
        self._ends.append(pd.DataFrame({"element": np.asarray(elements), "side": side, "branch": branches, "end": end}))

    def _note_both_ends(self, elements: Any, branches: Any) -> None:
        self._note_ends(elements, "ONE", branches, "from")
        self._note_ends(elements, "TWO", branches, "to")

    def _places(self, kind: str, sides: str) -> tuple[list[Any], list[Any]]:
        return [self._nodes.of(kind, side) for side in sides], [self._nodes.is_closed(kind, side) for side in sides]

    def _add_lines(self) -> None:
        """RAW's lines between unlike nominal voltages have a ratio, which PowSyBl hides in large shunts.

        The two forms are the same two-port. The one with the smaller shunts is what the file had.
        """
        table = self._equipment["lines"]
        ohms, near, far = complex_of(table, "r", "x"), complex_of(table, "g1", "b1"), complex_of(table, "g2", "b2")
        rho = self._nodes.kv[self._nodes.of("lines", "2")] / self._nodes.kv[self._nodes.of("lines", "1")]
        series = np.divide(1, ohms, out=np.zeros_like(ohms), where=ohms != 0)
        has_ratio = (ohms != 0) & (np.abs(far + series * (1 - 1 / rho)) < np.abs(far))
        rho = np.where(has_ratio, rho, 1.0)
        siemens = (near + series * (1 - rho)) / rho**2, far + series * (1 - 1 / rho)
        places = self._places("lines", "12")
        rows = add_branches(self._model, names_of(table.index), table.name, *places, ohms * rho, siemens, rho)
        self._note_both_ends(table.index, rows)

    def _add_transformers(self) -> None:
        table = self._equipment[kind := "2_windings_transformers"]
        rows = add_two_windings(self._model, names_of(table.index), table, *self._places(kind, "12"))
        self._note_both_ends(table.index, rows)
        table = self._equipment[kind := "3_windings_transformers"]
        windings = add_three_windings(self._model, names_of(table.index), table, *self._places(kind, "123"))
        for side, rows in zip(("ONE", "TWO", "THREE"), windings, strict=True):
            self._note_ends(table.index, side, rows, "from")

    def _add_taps(self, what: str, taps: pd.DataFrame, steps: pd.DataFrame, ends: pd.DataFrame, **control: Any) -> None:
        def keys(table: pd.DataFrame) -> pd.MultiIndex:
            return pd.MultiIndex.from_arrays([table.index.get_level_values(0), table.side.replace("", "ONE")])

        ends = ends[ends.element.isin(taps.index)]
        branch = ends.set_index(["element", "side"]).branch.reindex(keys(taps)).to_numpy(int)
        names = self._model["branch"].name.to_numpy()[branch] + f" {what}"
        solved, ends_of_steps = taps.solved_tap_position, (taps.low_tap, taps.high_tap)
        may_have_moved = taps.regulating & is_current(self._network, solved)
        positions = present_positions(self._model, names, taps.tap, solved, may_have_moved, ends_of_steps)
        rows = self._model.add("tap", name=names, branch=branch, position=positions.astype(int), **control)
        self._model.add("tap_step", tap=rows[keys(taps).get_indexer(keys(steps))], **dict(tap_steps(steps).items()))

    def _add_ratio_taps(self, ends: pd.DataFrame) -> None:
        taps = self._network.get_ratio_tap_changers(all_attributes=True)
        if taps.empty:
            return
        bus = self._nodes.watched(taps.regulated_element_id, taps.regulating_bus_id)
        acts = (taps.regulating & taps.oltc).to_numpy(bool)
        regulates = acts & (taps.regulation_mode == "VOLTAGE").to_numpy() & (bus != NONE)
        half_band = taps.target_deadband.fillna(0) / 2
        self._add_taps(
            "ratio",
            taps,
            self._network.get_ratio_tap_changer_steps(),
            ends,
            regulates=regulates,
            controls="voltage",
            regulated_bus=np.where(regulates, bus, NONE),
            end="from",
            low=((taps.target_v - half_band) / self._nodes.kv[bus]).where(regulates),
            high=((taps.target_v + half_band) / self._nodes.kv[bus]).where(regulates),
        )
        self._model.remarks += listed("tap controls that watch no voltage, left out", taps.index[acts & ~regulates])

    def _add_phase_taps(self, ends: pd.DataFrame) -> None:
        taps = self._network.get_phase_tap_changers(all_attributes=True)
        if taps.empty:
            return
        at_from = (taps.regulated_side == taps.side.replace("", "ONE")).to_numpy()
        acts = taps.regulating.to_numpy(bool)
        regulates = acts & (at_from | ((taps.side == "") & (taps.regulated_side == "TWO")).to_numpy())
        limits_current = (taps.regulation_mode == "CURRENT_LIMITER").to_numpy()
        value, half_band = taps.regulation_value, taps.target_deadband.fillna(0) / 2
        self._add_taps(
            "phase",
            taps,
            self._network.get_phase_tap_changer_steps(),
            ends,
            regulates=regulates,
            controls=np.where(limits_current, "current", "power"),
            regulated_bus=NONE,
            end=np.where(at_from | ~regulates, "from", "to"),
            low=(value - half_band).where(~limits_current, -value).where(regulates),
            high=(value + half_band).where(~limits_current, value).where(regulates),
        )
        self._model.remarks += listed(
            "phase controls that watch other branches, left out", taps.index[acts & ~regulates]
        )
