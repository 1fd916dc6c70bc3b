"""Lines, transformers and boundary lines, with their tap changers and limits.

PowSyBl's branch is an ideal transformer of the ratio rho at side 1, then a pi section in ohms and siemens. With kv1 and
kv2 for the nominal voltages, that is a tap of kv2 / (rho kv1), before the same section in per unit of kv2.
"""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from pypowsybl.network import Network

from tieline.importer.injections import add_loads, add_units
from tieline.importer.model import BASE_MVA, NONE, Model
from tieline.importer.powsybl.nodes import Nodes
from tieline.importer.powsybl.tables import names_of
from tieline.importer.refusal import listed

SIDES = {"1": "ONE", "2": "TWO", "3": "THREE"}
UNITS = {"CURRENT": "A", "APPARENT_POWER": "MVA", "ACTIVE_POWER": "MW"}


def _complex(table: pd.DataFrame, real: str, imaginary: str) -> Any:
    return table[real].to_numpy(float) + 1j * table[imaginary].to_numpy(float)


class Branches:
    def __init__(self, network: Network, equipment: dict[str, pd.DataFrame], nodes: Nodes, model: Model) -> None:
        self._network, self._equipment, self._nodes, self._model = network, equipment, nodes, model
        self._ends: list[pd.DataFrame] = []

    def add_all(self, with_ties: bool) -> None:
        """`with_ties` makes a tie of each AC boundary line that has no partner in the file."""
        self._add_lines()
        self._add_transformers()
        self._add_three_winding_transformers()
        self._add_paired_boundary_lines()
        lines = self._equipment["boundary_lines"]
        is_dc = lines.reindex(columns=["isHvdc"]).isHvdc.to_numpy() == "true"
        alone = ~lines.paired.to_numpy(bool)
        is_tie = alone & with_ties & ~is_dc & (lines.pairing_key != "").to_numpy()
        self._add_lone_boundary_lines(alone & ~is_tie)
        self._add_ties(is_tie)
        ends = pd.concat(self._ends, ignore_index=True)
        self._add_limits(ends)
        self._add_ratio_taps(ends)
        self._add_phase_taps(ends)

    def _add(
        self,
        table: pd.DataFrame,
        names: Any,
        buses: list[Any],
        closed: list[Any],
        ohms: Any,
        siemens: tuple[Any, Any],
        rho: Any = 1.0,
        transformer: Any = NONE,
        **tie: Any,
    ) -> Any:
        """A branch that is open at one end gets a node and an open switch there, and so keeps its charging."""
        one_kv, other_kv = self._nodes.kv[buses[0]], tie.get("base_kv", self._nodes.kv[buses[1]])
        buses = [side.copy() for side in buses]
        for side in () if tie else (0, 1):
            hangs = ~closed[side] & closed[1 - side]
            name = names[hangs] + f" end {side + 1}"
            node = self._nodes.add_beside(buses[side][hangs], name, hidden=True)
            self._model.add(
                "switch", name=name, label="", from_bus=buses[side][hangs], to_bus=node, status=False, kind="link"
            )
            buses[side][hangs] = node
            closed[side] = closed[side] | hangs
        base_ohms = other_kv**2 / BASE_MVA
        impedance, near, far = ohms / base_ohms, siemens[0] * base_ohms, siemens[1] * base_ohms
        return self._model.add(
            "branch",
            name=names,
            label=table.name,
            from_bus=buses[0],
            to_bus=buses[1],
            r_pu=impedance.real,
            x_pu=impedance.imag,
            g_pu=2 * near.real,
            b_pu=2 * near.imag,
            g_asym_pu=2 * (far - near).real,
            b_asym_pu=2 * (far - near).imag,
            tap=other_kv / (np.asarray(rho) * one_kv),
            shift_deg=0.0,
            status=closed[0] & closed[1],
            transformer=transformer,
            **tie,
        )

    def _note_ends(self, elements: Any, side: str, branches: Any, end: str) -> None:
        self._ends.append(pd.DataFrame({"element": np.asarray(elements), "side": side, "branch": branches, "end": end}))

    def _add_two_ended(self, kind: str, ohms: Any, siemens: tuple[Any, Any], rho: Any) -> None:
        table = self._equipment[kind]
        buses = [self._nodes.of(kind, side) for side in "12"]
        closed = [self._nodes.is_closed(kind, side) for side in "12"]
        rows = self._add(table, names_of(table.index), buses, closed, ohms, siemens, rho)
        self._note_ends(table.index, "ONE", rows, "from")
        self._note_ends(table.index, "TWO", rows, "to")

    def _add_lines(self) -> None:
        """RAW's lines between unlike nominal voltages have a ratio, which PowSyBl hides in large shunts.

        The two forms are the same two-port. The one with the smaller shunts is what the file had.
        """
        table = self._equipment["lines"]
        ohms, near, far = _complex(table, "r", "x"), _complex(table, "g1", "b1"), _complex(table, "g2", "b2")
        rho = self._nodes.kv[self._nodes.of("lines", "2")] / self._nodes.kv[self._nodes.of("lines", "1")]
        series = np.divide(1, ohms, out=np.zeros_like(ohms), where=ohms != 0)
        has_ratio = (ohms != 0) & (np.abs(far + series * (1 - 1 / rho)) < np.abs(far))
        rho = np.where(has_ratio, rho, 1.0)
        siemens = (near + series * (1 - rho)) / rho**2, far + series * (1 - 1 / rho)
        self._add_two_ended("lines", ohms * rho, siemens, rho)

    def _add_transformers(self) -> None:
        table = self._equipment["2_windings_transformers"]
        ohms, siemens = _complex(table, "r", "x"), _complex(table, "g", "b")
        self._add_two_ended("2_windings_transformers", ohms, (siemens, 0j), table.rated_u2 / table.rated_u1)

    def _add_three_winding_transformers(self) -> None:
        kind = "3_windings_transformers"
        table = self._equipment[kind]
        names = names_of(table.index)
        whole = self._model.add("transformer", name=names, label=table.name)
        # The star point is stated on the first winding's side, so that its voltage is near 1 pu whatever rated_u0 is.
        first = self._nodes.of(kind, "1")
        star_kv = self._nodes.kv[first] * table.rated_u0 / table.rated_u1
        star = self._nodes.add_beside(first, names + " star", base_kv=star_kv, hidden=True)
        is_fed = np.any([self._nodes.is_closed(kind, side) for side in SIDES], axis=0)
        for side, word in SIDES.items():
            rows = self._add(
                table,
                names + f" winding {side}",
                [self._nodes.of(kind, side), star],
                [self._nodes.is_closed(kind, side), is_fed],
                _complex(table, f"r{side}", f"x{side}"),
                (_complex(table, f"g{side}", f"b{side}"), 0j),
                table.rated_u0 / table[f"rated_u{side}"],
                whole,
            )
            self._note_ends(table.index, word, rows, "from")

    def _add_paired_boundary_lines(self) -> None:
        """A half has all its shunt at its own bus, so two halves are one pi section."""
        pairs, lines = self._network.get_tie_lines(), self._equipment["boundary_lines"]
        halves = [lines.index.get_indexer(pairs[f"boundary_line{side}_id"]) for side in "12"]
        ohms, siemens = _complex(lines, "r", "x"), _complex(lines, "g", "b")
        rows = self._add(
            pairs,
            names_of(pairs.index),
            [self._nodes.of("boundary_lines")[half] for half in halves],
            [self._nodes.is_closed("boundary_lines")[half] for half in halves],
            ohms[halves[0]] + ohms[halves[1]],
            (siemens[halves[0]], siemens[halves[1]]),
        )
        for half, end in zip(halves, ("from", "to"), strict=True):
            self._note_ends(lines.index[half], "NONE", rows, end)

    def _add_boundary_lines(self, chosen: Any, far_buses: Any, **tie: Any) -> None:
        lines = self._equipment["boundary_lines"][chosen]
        rows = self._add(
            lines,
            names_of(lines.index),
            [self._nodes.of("boundary_lines")[chosen], far_buses],
            [self._nodes.is_closed("boundary_lines")[chosen]] * 2,
            _complex(lines, "r", "x"),
            (_complex(lines, "g", "b"), 0j),
            **tie,
        )
        self._note_ends(lines.index, "NONE", rows, "from")

    def _add_lone_boundary_lines(self, chosen: Any) -> None:
        """Each ends in a hidden bus, where what lies beyond is a load and perhaps a unit."""
        lines = self._equipment["boundary_lines"][chosen]
        names, near = names_of(lines.index) + " boundary", self._nodes.of("boundary_lines")[chosen]
        far = self._nodes.add_beside(near, names, label=lines.pairing_key, hidden=True)
        self._add_boundary_lines(chosen, far)
        sources = self._network.get_boundary_lines_generation().reindex(lines.index)
        holds = sources.voltage_regulator_on.eq(True).to_numpy()
        connected = lines.connected.to_numpy(bool)
        p_mw, q_mvar = lines.p0 - sources.target_p.fillna(0), lines.q0 - sources.target_q.fillna(0)
        add_loads(self._model, names, lines.pairing_key, far, p_mw, q_mvar.where(~holds, lines.q0), connected)
        add_units(
            self._model,
            names[holds],
            lines.pairing_key[holds],
            far[holds],
            connected[holds],
            regulates=True,
            vg_pu=(sources.target_v / self._nodes.kv[near])[holds],
        )
        self._model.remarks += listed("reactive limits of units at boundary points, left out", lines.index[holds])

    def _add_ties(self, chosen: Any) -> None:
        lines = self._equipment["boundary_lines"][chosen]
        sources = self._network.get_boundary_lines_generation().reindex(lines.index)
        self._add_boundary_lines(
            chosen,
            np.full(len(lines), NONE),
            boundary=names_of(lines.pairing_key),
            base_kv=self._nodes.kv[self._nodes.of("boundary_lines")[chosen]],
            p_mw=lines.p0 - sources.target_p.fillna(0),
            q_mvar=lines.q0 - sources.target_q.fillna(0),
        )
        holders = lines.index[sources.voltage_regulator_on.eq(True)]
        self._model.remarks += listed("voltage regulation at the boundary points of ties, left out", holders)

    def _add_limits(self, ends: pd.DataFrame) -> None:
        limits = self._network.get_operational_limits(attributes=["value"]).reset_index()
        limits = limits[limits.type.isin(UNITS)].merge(
            ends, left_on=["element_id", "side"], right_on=["element", "side"]
        )
        # The last step of a ladder of temporary limits has no value, and says only when the branch trips.
        limits = limits[limits.value.between(0, 1e30, inclusive="neither")]
        lasts = limits.acceptable_duration.between(0, np.iinfo(np.int32).max, inclusive="left")
        self._model.add(
            "limit",
            branch=limits.branch,
            end=limits.end,
            unit=limits.type.map(UNITS),
            value=limits.value,
            duration_s=np.where(lasts, limits.acceptable_duration, np.inf),
        )

    def _add_taps(self, what: str, taps: pd.DataFrame, steps: pd.DataFrame, ends: pd.DataFrame, **control: Any) -> None:
        def keys(table: pd.DataFrame) -> pd.MultiIndex:
            return pd.MultiIndex.from_arrays([table.index.get_level_values(0), table.side.replace("", "ONE")])

        ends = ends[ends.element.isin(taps.index)]
        branch = ends.set_index(["element", "side"]).branch.reindex(keys(taps)).to_numpy(int)
        names = self._model["branch"].name.to_numpy()[branch] + f" {what}"
        rows = self._model.add("tap", name=names, branch=branch, position=taps.tap, **control)
        self._model.add(
            "tap_step",
            tap=rows[keys(taps).get_indexer(keys(steps))],
            position=steps.index.get_level_values(1),
            ratio=1 / steps.rho,
            shift_deg=0.0 - steps.get("alpha", 0.0),
            **{f"{part}_factor": 1 + steps[part] / 100 for part in "rxgb"},
        )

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
        own = self._equipment["2_windings_transformers"].reindex(taps.index)
        at_from = (taps.regulating_bus_id == own.bus1_id).to_numpy()
        acts = taps.regulating.to_numpy(bool)
        regulates = acts & (at_from | (taps.regulating_bus_id == own.bus2_id).to_numpy())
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
