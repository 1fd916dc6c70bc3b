"""Loads, shunts, units and compensators. CGMES counts every power as drawn from the bus."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.cgmes.classes import LOADS, POWERS, STEPPED_SHUNTS, UNITS
from tieline.importer.cgmes.layout import Layout
from tieline.importer.cgmes.objects import Objects
from tieline.importer.cgmes.passive import MOST_STEPS
from tieline.importer.cgmes.regulation import controls_of, sign_at, voltage_bands
from tieline.importer.graph import cut_off_bays, joined_by
from tieline.importer.injections import (
    FITTED_LOADS,
    active_ranges,
    add_loads,
    add_units,
    has_reactive_range,
    shares_of_exponent,
    voltage_regulation,
)
from tieline.importer.model import BASE_MVA, NONE, POOLED, Model
from tieline.importer.positions import present_positions
from tieline.importer.refusal import listed, refuse

CURVES = (
    "SynchronousMachine.InitialReactiveCapabilityCurve EquivalentInjection.ReactiveCapabilityCurve "
    "VsConverter.CapabilityCurve"
)


def _of_units(attribute: str) -> str:
    return " ".join(f"{kind}.{attribute}" for kind in UNITS)


class Devices:
    def __init__(self, objects: Objects, layout: Layout, model: Model) -> None:
        self._objects, self._layout, self._model = objects, layout, model
        self.held: list[str] = []
        """Controls that the model has no place for."""
        self.references: Any = []
        self._merged = joined_by(model, model["switch"].status)
        self._is_cut_off = cut_off_bays(model)

    def add_all(self, is_whole: bool) -> None:
        self._add_loads()
        self._add_shunts()
        self._add_units(is_whole)
        self._add_compensators()

    def placed(self, names: Any) -> tuple[tuple[Any, Any, Any], Any]:
        """Their names, labels and buses, and whether each is on. One that is switched to no busbar or branch is off."""
        terminals = self._layout.ends(names)
        buses = self._layout.buses(terminals)
        return (names, self._objects.labels(names), buses), self._objects.closed(terminals) & ~self._is_cut_off[buses]

    def _added(self, names: Any, is_available: Any = True) -> tuple[tuple[Any, Any, Any], Any]:
        """The same, and it notes those that only their switches keep off."""
        place, is_on = self.placed(names)
        self._model.ready |= set(names[self._objects.closed(self._layout.ends(names)) & is_available & ~is_on])
        return place, is_on & is_available

    def drawn(self, names: Any) -> Any:
        objects, power = self._objects, np.zeros(len(names), complex)
        classes, is_idle = objects.classes_of(names), np.zeros(len(names), bool)
        for (p, q), owners in POWERS.items():
            rows = np.flatnonzero(np.isin(classes, owners))
            is_idle[rows] = (objects.texts(p, names[rows]) == "") & (objects.texts(q, names[rows]) == "")
            rows = rows[~is_idle[rows]]
            power[rows] = objects.required(p, names[rows]) + 1j * objects.required(q, names[rows])
        self._model.remarks += listed("loads and units that the SSH does not state, taken as idle", names[is_idle])
        return power

    def _add_loads(self) -> None:
        objects, names = self._objects, self._objects.of(*LOADS)
        (place, is_on), power = self._added(names), self.drawn(names)
        add_loads(self._model, *place, power.real, power.imag, is_on, **self._load_shares(names))
        machines = objects.of("AsynchronousMachine")
        regulating = machines[controls_of(objects, self._layout, self._model, machines)["mode"] != ""]
        self._model.remarks += listed("controls of asynchronous machines, left out", regulating)

    def _load_shares(self, loads: Any) -> dict[str, Any]:
        """A share or an exponent that is not stated is 0."""
        of_load, responses = pd.factorize(self._objects.texts("EnergyConsumer.LoadResponse", loads))

        def stated(attribute: str) -> Any:
            return np.array(
                [self._objects.numbers(f"LoadResponseCharacteristic.{p}{attribute}", responses, 0) for p in "pq"]
            )

        power, current, impedance = (stated(f"Constant{part}") for part in ("Power", "Current", "Impedance"))
        total, exponents = power + current + impedance, stated("VoltageExponent")
        by_exponent = self._objects.flags("LoadResponseCharacteristic.exponentModel", responses, ~total.any(axis=0))
        shares = np.where(by_exponent, shares_of_exponent(exponents), [current, impedance] / np.where(total, total, 1))
        is_fitted = by_exponent & ~np.isin(exponents, (0, 1, 2)).all(axis=0)
        self._model.remarks += listed(FITTED_LOADS, loads[is_fitted[of_load]])
        return {
            f"{p}_{part}": shares[row, column, of_load]
            for row, part in enumerate(("current", "impedance"))
            for column, p in enumerate("pq")
        }

    def _sections(self, name: str, points: list[str]) -> Any:
        """The admittance in siemens of none, one, two and more of a shunt's sections."""
        objects, kind = self._objects, self._objects.classes[name]
        if kind == "EquivalentShunt":
            each = objects.numbers(f"{kind}.g", [name], 0) + 1j * objects.required(f"{kind}.b", [name])
        elif kind == "LinearShuntCompensator":
            [count] = objects.required("ShuntCompensator.maximumSections", [name])
            refuse("shunts with a senseless number of sections", [name] * (not 0 <= count <= MOST_STEPS))
            one = objects.numbers(f"{kind}.gPerSection", [name], 0) + 1j * objects.required(
                f"{kind}.bPerSection", [name]
            )
            each = one.repeat(int(count))
        else:
            numbers = objects.required(f"{kind}Point.sectionNumber", points)
            each = objects.numbers(f"{kind}Point.g", points, 0) + 1j * objects.required(f"{kind}Point.b", points)
            each, numbers = each[numbers > 0], numbers[numbers > 0]
            is_whole = (np.sort(numbers) == np.arange(len(numbers)) + 1).all()
            refuse("shunts whose table lacks or repeats a section", [name] * (not is_whole))
            each = each[np.argsort(numbers)]
        return np.append(0, np.cumsum(each))

    def _add_shunts(self) -> None:
        """One that stands between two steps has the difference as an admittance of its own."""
        objects, model, names = self._objects, self._model, self._objects.of(*STEPPED_SHUNTS, "EquivalentShunt")
        (_, labels, buses), is_on = self._added(names)
        points = objects.having("NonlinearShuntCompensatorPoint.NonlinearShuntCompensator")
        kv = self._layout.kv[buses]
        ladders = [self._sections(name, points.get(name, [])) * kv[row] ** 2 for row, name in enumerate(names)]
        counts = np.array([len(ladder) for ladder in ladders], dtype=int)
        stated = objects.numbers("ShuntCompensator.sections", names)
        stated[objects.classes_of(names) == "EquivalentShunt"] = 1
        unstated = names[np.isnan(stated)]
        model.remarks += listed("shunts that the SSH does not state, taken at their normal sections", unstated)
        stated[np.isnan(stated)] = objects.required("ShuntCompensator.normalSections", unstated)
        refuse(
            "objects whose ShuntCompensator.sections is out of its range", names[(stated < 0) | (stated > counts - 1)]
        )
        solved = objects.solved(
            "SvShuntCompensatorSections.sections", "SvShuntCompensatorSections.ShuntCompensator", names
        )
        controls = controls_of(objects, self._layout, model, names)
        stated = present_positions(model, names, stated, solved, controls["mode"] != "", (0, counts - 1))
        positions, rest = np.round(stated).astype(int), np.zeros(len(names), complex)
        for row in np.flatnonzero(positions != stated):
            rest[row] = np.interp(stated[row], np.arange(counts[row]), ladders[row]) - ladders[row][positions[row]]

        regulates, low, high = voltage_bands(controls, self._layout)
        lost = names[(controls["mode"] != "") & ~regulates]
        model.remarks += listed("controls of shunts that keep no voltage, left out", lost)
        rows = model.add(
            "shunt",
            name=names,
            label=labels,
            bus=buses,
            status=is_on,
            position=positions,
            g_mw=rest.real,
            b_mvar=rest.imag,
            between_steps=True,
            regulates=regulates,
            regulated_bus=np.where(regulates, controls.bus, NONE),
            low_pu=low,
            high_pu=high,
        )
        shunts, steps = pd.Series(rows.repeat(counts)), np.concatenate([[], *ladders])
        model.add(
            "shunt_step", shunt=shunts, position=shunts.groupby(shunts).cumcount(), g_mw=steps.real, b_mvar=steps.imag
        )

    def reactive_limits(self, names: Any, mw: Any) -> tuple[Any, Any, dict[int, Any]]:
        """The least and the most at that output. Also, by row, any curve: points of MW and those two."""
        objects = self._objects
        stated = objects.numbers(_of_units("minQ"), names, -np.inf), objects.numbers(_of_units("maxQ"), names, np.inf)
        low, high = np.sort(np.where(np.abs(stated) < 1e30, stated, np.copysign(np.inf, stated)), axis=0)
        points_of, curves = objects.having("CurveData.Curve"), {}
        for row, curve in enumerate(objects.texts(CURVES, names)):
            if not curve:
                continue
            x, *y = (objects.numbers(f"CurveData.{axis}value", points_of.get(curve, [])) for axis in ("x", "y1", "y2"))
            points = np.column_stack([x, *np.sort(y, axis=0)])
            whole = points[np.isfinite(points).all(axis=1)]
            if len(whole) < max(len(points), 1):
                self._model.remarks += listed("capability curves that lack points or their values", [names[row]])
            at = [whole[whole[:, 0] == each] for each in np.unique(whole[:, 0])]
            points = np.array([(each[0, 0], each[:, 1].min(), each[:, 2].max()) for each in at])
            if len(points):
                low[row], high[row] = (np.interp(mw[row], points[:, 0], points[:, edge]) for edge in (1, 2))
            if len(points) > 1:
                curves[row] = points
        return low, high, curves

    def _plants(self, names: Any) -> Any:
        plants = self._objects.texts("RotatingMachine.GeneratingUnit", names)
        plants[self._objects.words("SynchronousMachine.type", names) == "condenser"] = ""
        return plants

    def _shares(self, names: Any, groups: Any) -> Any:
        ratings = pd.Series(self._objects.numbers("RotatingMachine.ratedS", names))
        ratings = ratings.where((ratings > 0).groupby(groups).transform("all"), 1.0)
        return (ratings / ratings.groupby(groups).transform("sum")).to_numpy()

    def _pools(self, names: Any, buses: Any) -> dict[str, Any]:
        """For generating units of several machines, so that the center can divide the range in a study too."""
        plants = self._plants(names)
        low, high = np.sort(
            [self._objects.numbers(f"GeneratingUnit.{edge}OperatingP", plants) for edge in ("min", "max")], axis=0
        )
        is_rated = self._objects.numbers("RotatingMachine.ratedS", names) > 0
        machines = pd.DataFrame({"area": self._model["bus"].area.to_numpy()[buses], "is_rated": is_rated}).groupby(
            plants
        )
        is_pooled = (machines.area.transform("size") > 1) & (machines.transform("nunique") == 1).all(axis=1)
        is_pooled = is_pooled.to_numpy() & (plants != "") & (low > -1e30) & (high > 0) & (high < 1e30)
        share, pools = self._shares(names, plants), np.zeros(len(names), int)
        pools[is_pooled] = pd.factorize(plants[is_pooled])[0] + 1
        parts = (np.where(is_pooled, share * edge, 0.0) for edge in (low, high))
        return {"pool": pools} | dict(zip(POOLED.values(), parts, strict=True))

    def _stated_ranges(self, names: Any, mw: Any, is_on: Any) -> tuple[Any, Any]:
        """The running machines of one generating unit share its room, by their ratings.

        A plant behind an inverter follows the weather or its schedule, so it has no range.
        """
        objects, plants = self._objects, self._plants(names)
        groups = np.where(is_on & (plants != ""), plants, names)
        share = self._shares(names, groups)
        made, edges = pd.Series(mw).groupby(groups).transform("sum").to_numpy(), []
        for edge in ("min", "max"):
            own = objects.numbers(f"EquivalentInjection.{edge}P ExternalNetworkInjection.{edge}P", names)
            whole = objects.numbers(f"GeneratingUnit.{edge}OperatingP", plants, own)
            edges.append(np.where(share == 1, whole, mw + share * (whole - made)))
        keeps = (plants == "") & np.isin(
            objects.classes_of(names), ("SynchronousMachine", "PowerElectronicsConnection")
        )
        low, high = np.where(edges[0] > edges[1], edges[::-1], edges)
        return np.where(keeps, 0.0, low), np.where(keeps, 0.0, high)

    def _reactive_outputs(self, names: Any, controls: pd.DataFrame, mvar: Any, is_on: Any) -> Any:
        """One that holds the reactive flow at its own terminal makes that. Any other flow is beyond the model."""
        mvar, holders = mvar.copy(), []
        is_on = is_on & self._model.is_own(self._layout.buses(self._layout.ends(names)))
        for row in np.flatnonzero(controls["mode"] == "reactivePower"):
            if sign := sign_at(self._layout, controls.terminal.iloc[row], self._layout.terminals[names[row]][0]):
                mvar[row] = 0.0 - sign * controls.target.iloc[row]
            elif is_on[row]:
                holders.append(names[row])
        self.held += listed("units that regulate a reactive flow", holders)
        others = names[~controls["mode"].isin(["", "voltage", "reactivePower"]) & is_on]
        self._model.remarks += listed("units whose control is of another mode, which keep their Q", others)
        return mvar

    def holds_voltage(self, injections: Any) -> tuple[Any, Any]:
        """Whether each equivalent injection does, and at how many kV."""
        able, is_on = (
            self._objects.flags(f"EquivalentInjection.regulation{each}", injections)
            for each in ("Capability", "Status")
        )
        return able & is_on, self._objects.numbers("EquivalentInjection.regulationTarget", injections)

    def _add_units(self, is_whole: bool) -> None:
        objects, layout, model, names = self._objects, self._layout, self._model, self._objects.of(*UNITS)
        is_beyond = np.append(layout.is_point, True)[layout.buses(layout.ends(names))]
        names = names[~is_beyond | (objects.classes_of(names) != "EquivalentInjection")]
        made = 0 - self.drawn(names)
        plants = objects["RotatingMachine.GeneratingUnit PowerElectronicsConnection.PowerElectronicsUnit"]
        plants |= {each: plant for plant, each in objects["PowerElectronicsUnit.PowerElectronicsConnection"].items()}
        place, is_on = self._added(names, objects.in_service([plants.get(name) for name in names]))

        priority = objects.numbers(_of_units("referencePriority"), names, 0)
        priority = np.where(is_on & (priority > 0), priority, np.inf)
        is_reference = np.isfinite(priority) & (priority == priority.min(initial=np.inf))
        self.references = names[is_reference]

        controls, (low, high, curves) = (
            controls_of(objects, layout, model, names),
            self.reactive_limits(names, made.real),
        )
        is_curved = np.isin(np.arange(len(names)), list(curves))
        by_itself, own_kv = self.holds_voltage(names)
        holds = by_itself | (controls["mode"] == "voltage")
        model.external_grids |= set(objects.of("ExternalNetworkInjection", "EquivalentInjection"))
        target_kv, watched = (
            np.where(by_itself, own_kv, controls.target),
            controls.bus.where(controls.bus != NONE, place[2]),
        )
        rows = add_units(
            model,
            *place,
            is_on,
            made.real,
            **active_ranges(made.real, *self._stated_ranges(names, made.real, is_on), is_on, is_reference, is_whole),
            **self._pools(names, place[2]),
            qg_mvar=self._reactive_outputs(names, controls, made.imag, is_on),
            qmin_mvar=np.where(is_curved, np.nan, low),
            qmax_mvar=np.where(is_curved, np.nan, high),
            key=objects.numbers("SynchronousMachine.qPercent", names, 0).clip(0),
            **voltage_regulation(model, names, place[2], watched.to_numpy(), holds.to_numpy(), target_kv),
        )
        self._follow_machines(rows)
        points = np.vstack([np.empty((0, 3)), *curves.values()])
        units = rows[list(curves)].repeat([len(each) for each in curves.values()])
        model.add("curve", gen=units, p_mw=points[:, 0], qmin_mvar=points[:, 1], qmax_mvar=points[:, 2])

    def _follow_machines(self, rows: Any) -> None:
        """Where an equivalent's setpoint contradicts a machine's for the same bus, the real regulator holds."""
        units = self._model["gen"].iloc[rows].query("status and regulates")
        watched = self._merged[units.regulated_bus.where(units.regulated_bus != NONE, units.bus)]
        is_machine = self._objects.classes_of(units.name) == "SynchronousMachine"
        setpoints = units.vg_pu.where(is_machine & has_reactive_range(units)).groupby(watched).transform("first")
        yielding = units.index[~is_machine & ((units.vg_pu - setpoints).abs() > 1e-9)]
        self._model["gen"].loc[yielding, "vg_pu"] = setpoints[yielding]
        self._model.remarks += listed("infeeds whose setpoint gives way to a machine's", units.name[yielding])

    def _add_compensators(self) -> None:
        """One without a control has its own setpoint. A rating is a reactance, and 0 stands for no limit."""
        objects, kind = self._objects, "StaticVarCompensator"
        (place, is_on), names = self._added(objects.of(kind)), objects.of(kind)
        controls, kv = controls_of(objects, self._layout, self._model, names), self._layout.kv[place[2]]
        by_itself = objects.flags("RegulatingCondEq.controlEnabled", names)
        by_itself &= objects.texts("RegulatingCondEq.RegulatingControl", names) == ""
        by_itself &= objects.words(f"{kind}.sVCControlMode", names) != "reactivePower"
        target_kv = np.where(by_itself, objects.numbers(f"{kind}.voltageSetPoint", names), controls.target)
        holds, watched = (
            by_itself | (controls["mode"] == "voltage").to_numpy(),
            np.where(controls.bus == NONE, place[2], controls.bus),
        )
        low, high = (objects.numbers(f"{kind}.{way}Rating", names, 0) for way in ("inductive", "capacitive"))
        mvar = objects.numbers(f"{kind}.q", names)
        self._model.remarks += listed(
            "compensators that the SSH does not state, taken as idle", names[np.isnan(mvar) & ~holds]
        )
        add_units(
            self._model,
            *place,
            is_on,
            qg_mvar=self._reactive_outputs(names, controls, 0.0 - np.nan_to_num(mvar), is_on),
            qmin_mvar=np.divide(kv**2, low, out=np.full(len(kv), -np.inf), where=low != 0),
            qmax_mvar=np.divide(kv**2, high, out=np.full(len(kv), np.inf), where=high != 0),
            slope_pu=objects.numbers(f"{kind}.slope", names, 0).clip(0) * BASE_MVA / self._layout.kv[watched],
            compensator=True,
            **voltage_regulation(self._model, names, place[2], watched, holds, target_kv),
        )
