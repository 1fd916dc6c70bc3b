"""Lines, and transformers with their tap changers."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.cgmes.classes import LINES
from tieline.importer.cgmes.layout import Layout
from tieline.importer.cgmes.objects import Objects
from tieline.importer.cgmes.passive import Passive
from tieline.importer.cgmes.regulation import controls_of, sign_at, voltage_bands
from tieline.importer.circuits import ENDS, add_branches, add_three_windings, add_two_windings
from tieline.importer.model import NONE, Model
from tieline.importer.positions import present_positions
from tieline.importer.refusal import listed, refuse

AT_FAR_END = {"ratio": -1, "r_factor": 0.5, "x_factor": 0.5, "g_factor": -0.5, "b_factor": -0.5}
"""The steps of a tap at the second of two windings are stated at the first. These powers of them are linear again."""


class Branches:
    def __init__(self, objects: Objects, layout: Layout, passive: Passive, model: Model) -> None:
        self._objects, self._layout, self._passive, self._model = objects, layout, passive, model
        self.end_at: dict[str, tuple[int, str]] = {}
        """By terminal, the branch and its end."""

    def add_all(self, switches: pd.DataFrame) -> None:
        """These switches become branches of no impedance."""
        for kind in LINES:
            self._add_lines(kind)
        self._add_transformers()
        buses, closed = (switches.from_bus, switches.to_bus), [switches.status] * 2
        self._note(switches.name, add_branches(self._model, switches.name, switches.label, buses, closed, 0j))
        if len(self._passive.taps):
            self._add_taps()

    def _places(self, names: Any, count: int) -> tuple[list[Any], list[Any]]:
        ends = [self._layout.ends(names, side) for side in range(count)]
        return [self._layout.buses(each) for each in ends], [self._objects.closed(each) for each in ends]

    def _note(self, names: Any, rows: Any, sides: tuple[int, ...] = (0, 1)) -> None:
        for side, end in zip(sides, ENDS, strict=False):
            self.end_at.update(zip(self._layout.ends(names, side), ((row, end) for row in rows.tolist()), strict=True))

    def _add_lines(self, kind: str) -> None:
        objects, names = self._objects, self._objects.of(kind)
        buses, closed = self._places(names, 2)
        ohms = objects.required(f"{kind}.r", names) + 1j * objects.required(f"{kind}.x", names)
        half = (objects.numbers(f"{kind}.gch", names, 0) + 1j * objects.numbers(f"{kind}.bch", names, 0)) / 2
        rho = np.ones(len(names))
        if kind == "ACLineSegment":
            unstated = names[objects.texts("ACLineSegment.bch", names) == ""]
            self._model.remarks += listed("lines that state no charging, taken to have none", unstated)
        if kind == "EquivalentBranch":
            back = objects.numbers(f"{kind}.r21", names, ohms.real) + 1j * objects.numbers(
                f"{kind}.x21", names, ohms.imag
            )
            skewed = names[(back != 0) & ~np.isclose(back, ohms, rtol=1e-4, atol=0) & self._model.is_own(*buses)]
            refuse("equivalent branches with an impedance for each direction, which Tieline does not model", skewed)
            # It has the ratio of its ends' nominal voltages, and its ohms are those at its own base voltage.
            # As half of a tie it has none, like any other half.
            one_kv, other_kv = (self._layout.stated_kv[each] for each in buses)
            other_kv = np.where(self._layout.is_point[buses].any(axis=0), one_kv, other_kv)
            base = objects.texts("ConductingEquipment.BaseVoltage", names)
            rho, base_kv = other_kv / one_kv, objects.numbers("BaseVoltage.nominalVoltage", base, one_kv)
            ohms = np.where(rho == 1, ohms, ohms * (other_kv / base_kv) ** 2)
        self._note(
            names, add_branches(self._model, names, objects.labels(names), buses, closed, ohms, (half, half), rho)
        )

    def _add_transformers(self) -> None:
        table = self._passive.two_windings
        names = table.index.to_numpy(object)
        self._note(names, add_two_windings(self._model, names, table, *self._places(names, 2)))
        table = self._passive.three_windings
        names = table.index.to_numpy(object)
        for side, rows in enumerate(add_three_windings(self._model, names, table, *self._places(names, 3))):
            self._note(names, rows, (side,))

    def _add_taps(self) -> None:
        objects, model, taps = self._objects, self._model, self._passive.taps
        ids = taps.index.to_numpy(object)
        stated = objects.numbers("TapChanger.step", ids)
        unstated = ids[np.isnan(stated)]
        model.remarks += listed("tap changers that the SSH does not state, taken at their normal step", unstated)
        stated[np.isnan(stated)] = objects.required("TapChanger.normalStep", unstated)
        steps = self._passive.steps.assign(tap=taps.index.get_indexer(self._passive.steps.index))
        low = np.maximum(steps.groupby("tap").position.min(), objects.numbers("TapChanger.lowStep", ids))
        high = np.minimum(steps.groupby("tap").position.max(), objects.numbers("TapChanger.highStep", ids))
        refuse("objects whose TapChanger.step is out of its range", ids[(stated < low) | (stated > high)])
        controls = controls_of(objects, self._layout, model, ids)
        solved = objects.solved("SvTapStep.position", "SvTapStep.TapChanger", ids)
        stated = present_positions(model, ids, stated, solved, controls["mode"] != "", (low, high))
        steps = steps[steps.position.between(low.to_numpy()[steps.tap], high.to_numpy()[steps.tap])]

        steps, positions = steps.set_index(["tap", "position"]).sort_index(), np.round(stated).astype(int)
        for tap in np.flatnonzero(stated != positions):
            is_far = taps.side.iloc[tap] == 1 and taps.transformer.iloc[tap] in self._passive.two_windings.index
            power = np.array([AT_FAR_END.get(column, 1) if is_far else 1 for column in steps], dtype=float)
            below, share = divmod(stated[tap], 1)
            one, other = (steps.loc[tap, int(below) + step] ** power for step in (0, 1))
            steps.loc[(tap, positions[tap]), :] = (one + share * (other - one)) ** (1 / power)

        terminals = (self._layout.terminals[row.transformer][row.side] for row in taps.itertuples())
        branches = np.array([self.end_at[terminal][0] for terminal in terminals])
        names = pd.Series(model["branch"].name.to_numpy()[branches] + " " + taps.what.to_numpy())
        earlier = names.groupby(names).cumcount()
        names = names.where(earlier == 0, names + " " + (earlier + 1).astype(str))
        model.add("tap", name=names, branch=branches, position=positions, **self._tap_controls(branches, controls))
        model.add("tap_step", **dict(steps.reset_index().items()))

    def _tap_controls(self, branches: Any, controls: pd.DataFrame) -> dict[str, Any]:
        """A tap keeps a voltage, or a flow of its own branch."""
        layout, taps = self._layout, self._passive.taps
        is_phase = (taps.what == "phase").to_numpy()
        regulates, low, high = voltage_bands(controls.assign(mode=controls["mode"].where(~is_phase, "")), layout)
        watched, ends = np.where(regulates, controls.bus, NONE), np.full(len(taps), "from", dtype=object)
        limits_current = is_phase & (controls["mode"] == "currentFlow").to_numpy()
        for tap in np.flatnonzero(limits_current | (is_phase & (controls["mode"] == "activePower"))):
            control = controls.iloc[tap]
            for terminal in layout.terminals[taps.transformer.iloc[tap]]:
                (branch, end), sign = self.end_at[terminal], sign_at(layout, control.terminal, terminal)
                if sign and branch == branches[tap] and control.half_band >= 0:
                    middle, reach = (
                        (0, abs(control.target)) if limits_current[tap] else (sign * control.target, control.half_band)
                    )
                    regulates[tap], ends[tap], low[tap], high[tap] = True, end, middle - reach, middle + reach
        lost = taps.index[(controls["mode"] != "") & ~regulates]
        self._model.remarks += listed("tap controls that keep neither a voltage nor their own flow, left out", lost)
        return {
            "regulates": regulates,
            "controls": np.where(is_phase, np.where(limits_current, "current", "power"), "voltage"),
            "regulated_bus": watched,
            "end": ends,
            "low": low,
            "high": high,
        }
