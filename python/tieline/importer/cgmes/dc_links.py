"""DC lines, at the power that their converters' control modes set."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.cgmes.classes import CONVERTERS, DC_SWITCHES
from tieline.importer.cgmes.devices import Devices
from tieline.importer.cgmes.layout import Layout
from tieline.importer.cgmes.objects import Objects
from tieline.importer.cgmes.passive import DC_NODE, DC_OWNER
from tieline.importer.cgmes.regulation import sign_at
from tieline.importer.graph import components, joined_by
from tieline.importer.injections import add_dc_lines, add_lone_converters, voltage_regulation
from tieline.importer.model import NONE, Model
from tieline.importer.refusal import listed, refuse

LEAST_EFFICIENCY = 0.8
USUAL_POWER_FACTOR = 0.8
OTHER_MODES = "udc", "dcVoltage", "dcCurrent"
EARTH = ""


class _Circuit:
    """The DC side: what joins two nodes, or one node and the earth."""

    def __init__(self, objects: Objects) -> None:
        names = objects.of(*CONVERTERS, *DC_SWITCHES, "DCLineSegment", "DCGround")
        terminals, nodes = objects.having(DC_OWNER), objects[DC_NODE]
        ends = [[*(nodes[each] for each in terminals[name]), EARTH][:2] for name in names]
        self._names, self._classes = names, objects.classes_of(names)
        self._ends = pd.factorize(np.ravel(ends))[0].reshape(-1, 2)
        self._closed = objects.in_service(names) & ~objects.flags("DCSwitch.open Switch.open", names)
        self._closed &= [objects.flags("ACDCTerminal.connected", terminals[name], True).all() for name in names]

    def _joined(self, chosen: Any) -> Any:
        return components(self._ends.max() + 1, *self._ends[chosen].T)[self._ends]

    def _paths(self, line: str, converter: str, closed: Any) -> Any:
        """Whether the converter reaches the line within its station, and whether its current has a way back."""
        own = self._names == converter
        within = self._joined(closed & ~np.isin(self._classes, ("DCLineSegment", "DCGround")))
        [(one, other)] = self._joined(closed & ~own)[own]
        return np.array([np.isin(within[own], within[self._names == line]).any(), one == other])

    def carries(self, line: str, converters: Any) -> bool:
        """A file may leave the way back out, so only what the open equipment breaks counts."""
        everything = np.ones(len(self._names), bool)
        return bool(self._closed[np.isin(self._names, [line, *converters])].all()) and all(
            (self._paths(line, each, self._closed) == self._paths(line, each, everything)).all() for each in converters
        )


@dataclass(frozen=True)
class DcLinks:
    objects: Objects
    layout: Layout
    model: Model
    devices: Devices
    end_at: dict[str, tuple[int, str]]

    def add_all(self, links: pd.DataFrame) -> None:
        if links.empty:
            return
        circuit, merged = _Circuit(self.objects), joined_by(self.model, self.model["switch"].status)
        for link in links.itertuples():
            ends = np.array([link.converter_station1_id, link.converter_station2_id], dtype=object)
            is_ready = self.objects.closed(self.layout.ends(ends)).all() and circuit.carries(link.Index, ends)
            is_on = is_ready and self.devices.placed(ends)[1].all()
            if is_ready and not is_on:
                self.model.ready |= {link.Index}
            is_own = self.model.is_own(self.layout.buses(self.layout.ends(ends))).any()
            ends, sent, received = self._flow(ends, link.r, link.nominal_v, is_on and is_own)
            (_, _, buses), is_live = self.devices.placed(ends)
            is_live &= is_on | (self.objects.classes_of(ends) == "VsConverter")
            columns = self._reactive(ends, buses, np.array([-sent, received]), merged, is_live)
            names = np.array([link.Index], dtype=object)
            add_dc_lines(self.model, names, self.objects.labels(names), buses, [sent], [received], [is_on], **columns)
            add_lone_converters(self.model, ends, is_live)

    def _flow(self, ends: Any, ohms: float, rated_kv: float, is_on: bool) -> tuple[Any, float, float]:
        """The rectifier and the inverter, the MW that the first draws, and those that the second delivers."""
        objects = self.objects
        modes = objects.words("VsConverter.pPccControl CsConverter.pPccControl", ends)
        roles, stated = objects.words("CsConverter.operatingMode", ends), objects.numbers("ACDCConverter.p", ends)
        holds_power = np.array([mode.startswith("pPcc") or mode in ("activePower", "") for mode in modes])
        orders = np.where(holds_power, objects.numbers("ACDCConverter.targetPpcc", ends), np.nan)
        amperes = np.where(modes == "dcCurrent", objects.numbers("CsConverter.targetIdc", ends), np.nan)
        held_kv = np.where(np.isin(modes, ("udc", "dcVoltage")), objects.numbers("ACDCConverter.targetUdc", ends), 0)
        losses = objects.numbers("ACDCConverter.poleLossP", ends)
        if is_on and (np.isnan([*orders, *amperes]).all() or not (holds_power | np.isin(modes, OTHER_MODES)).all()):
            self.devices.held += listed("DC converters that are set to neither a power nor a current", ends)
            orders = stated
        orders, amperes = np.nan_to_num(orders), np.abs(np.nan_to_num(amperes))

        first = next((power[0] or -power[1] for power in (orders, np.nan_to_num(stated)) if power.any()), 0)
        if roles[0] == "inverter" if {*roles} == {"rectifier", "inverter"} else first < 0:
            ends, stated, orders, amperes, held_kv, losses = (
                each[::-1] for each in (ends, stated, orders, amperes, held_kv, losses)
            )
        lost, drop = np.nan_to_num(losses), ohms / rated_kv**2 if rated_kv > 0 else 0
        if orders[0]:
            direct = abs(orders[0]) - lost[0]
            arriving = direct - drop * direct**2
        elif orders[1]:
            arriving = abs(orders[1]) + lost[1]
            refuse(
                "DC converters that are set to more than their line can carry", ends[1:][: int(4 * drop * arriving > 1)]
            )
            direct = 2 * arriving / (1 + np.sqrt(1 - 4 * drop * arriving))
        elif amperes.any():
            ka = (amperes[0] or amperes[1]) / 1000
            kv = held_kv[0] if held_kv[0] > 0 else held_kv[1] + ohms * ka if held_kv[1] > 0 else rated_kv
            direct, arriving = kv * ka, (kv - ohms * ka) * ka
        else:
            return ends, 0.0, 0.0
        sent, received = direct + lost[0], arriving - lost[1]
        # Without an SV, the stated powers show the losses. They may be mere starting values, unless one is on schedule.
        on_schedule = np.isclose(stated, [sent, -received], rtol=1e-3).any()
        if np.isnan(losses).all() and on_schedule and LEAST_EFFICIENCY * stated[0] < -stated[1] < stated[0]:
            return ends, stated[0], -stated[1]
        return ends, sent, received

    def _reactance_to(self, coupling: str, terminal: str) -> float:
        """Between a converter's terminal and its point of coupling, in MVAr per MVA squared. NaN if the way forks."""
        layout, rows, total, passed = self.layout, self.model["branch"], 0.0, set()
        while not sign_at(layout, coupling, terminal):
            ahead = [each for each, _ in layout.in_series(terminal) if each in self.end_at and each not in passed]
            ends = layout.terminals[layout.owner(ahead[0])[0]] if ahead else []
            if len(ends) != 2:
                return np.nan
            passed.update(ends)
            [terminal], branch = set(ends) - set(ahead), self.end_at[ahead[0]][0]
            total += rows.ohms[branch].imag / layout.kv[rows.to_bus[branch]] ** 2
        return total

    def _reactive(self, ends: Any, buses: Any, mw: Any, merged: Any, is_on: Any) -> dict[str, Any]:
        objects, layout, acts = self.objects, self.layout, is_on & self.model.is_own(buses)
        stated_mw, mvar = objects.numbers("ACDCConverter.p", ends, 0), 0.0 - objects.numbers("ACDCConverter.q", ends, 0)
        if objects.classes[ends[0]] == "CsConverter":
            unknown = ends[(stated_mw == 0) & (mw != 0) & is_on]
            what = f"converters that state no power, taken at a power factor of {USUAL_POWER_FACTOR}"
            self.model.remarks += listed(what, unknown)
            usual = np.full(2, np.tan(np.arccos(USUAL_POWER_FACTOR)))
            mvar = 0.0 - np.abs(mw * np.divide(mvar, stated_mw, out=usual, where=stated_mw != 0))
            return {"q_mvar": mvar, "vm_pu": 0.0, "qmin_mvar": 0.0, "qmax_mvar": 0.0}

        modes, own = objects.words("VsConverter.qPccControl", ends), layout.ends(ends)
        couplings = objects.texts("ACDCConverter.PccTerminal", ends)
        couplings = np.where(layout.buses(couplings) == NONE, own, couplings)
        is_remote = merged[layout.buses(couplings)] != merged[buses]
        target_kv = objects.numbers("VsConverter.targetUpcc", ends)
        remote = ends[(modes == "voltagePcc") & is_remote & acts]
        refuse("converters that regulate another bus, which Tieline does not model", remote)
        regulation = voltage_regulation(self.model, ends, buses, buses, (modes == "voltagePcc") & ~is_remote, target_kv)

        signs = np.array([sign_at(layout, *pair) or 1 for pair in zip(couplings, own, strict=True)])
        factors = np.abs(objects.numbers("VsConverter.targetPowerFactorPcc", ends))
        factors = np.where((factors > 0) & (factors <= 1) & ((mvar != 0) | (factors == 1)), factors, np.nan)
        targets = np.select(
            [modes == "reactivePcc", modes == "powerFactorPcc", np.isin(modes, ("voltagePcc", ""))],
            [
                0.0 - signs * objects.numbers("VsConverter.targetQpcc", ends),
                np.copysign(mw * np.tan(np.arccos(factors)), mvar),
                mvar,
            ],
            np.nan,
        )
        is_far = np.isin(modes, ("reactivePcc", "powerFactorPcc")) & is_remote
        for end in np.flatnonzero(is_far):
            targets[end] += (mw[end] ** 2 + targets[end] ** 2) * self._reactance_to(couplings[end], own[end])
        is_held = np.isnan(targets)
        what = "DC converters that are set beyond their transformers, whose reactive losses are taken at 1 pu"
        self.model.remarks += listed(what, ends[is_far & ~is_held & is_on])
        what = "DC converters whose reactive power is not set at their own terminal"
        self.devices.held += listed(what, ends[is_held & acts])
        low, high, _ = self.devices.reactive_limits(ends, mw)
        vm_pu = np.where(regulation["regulates"], regulation["vg_pu"], 0.0)
        return {"q_mvar": np.where(is_held, mvar, targets), "vm_pu": vm_pu, "qmin_mvar": low, "qmax_mvar": high}
