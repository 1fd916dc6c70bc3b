"""Loads, shunts, units, compensators and DC lines."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from pypowsybl.network import Network

from tieline.importer.injections import UNSTATED_PMAX_MW, add_loads, add_units
from tieline.importer.model import BASE_MVA, NONE, Model
from tieline.importer.powsybl.details import Details
from tieline.importer.powsybl.nodes import Nodes
from tieline.importer.powsybl.tables import bounded, names_of
from tieline.importer.refusal import listed, refuse

SETPOINTS_PU = 0.5, 2.0
LEAST_RANGE_MVAR = 1.0
"""A unit with less holds no voltage. Exports give such a range to units that keep their stated output."""
LEAST_DC_EFFICIENCY = 0.8


def _with_stated_losses(sent: Any, received: Any, drawn_mw: Any) -> tuple[Any, Any]:
    """The stated powers may be mere starting values, so they count only if one end is on its schedule."""
    stated_sent, stated_received = drawn_mw[::2], -drawn_mw[1::2]
    on_schedule = np.isclose(stated_sent, sent, rtol=1e-3) | np.isclose(stated_received, received, rtol=1e-3)
    fits = on_schedule & (LEAST_DC_EFFICIENCY * stated_sent < stated_received) & (stated_received < stated_sent)
    return np.where(fits, stated_sent, sent), np.where(fits, stated_received, received)


class Devices:
    def __init__(self, network: Network, equipment: dict[str, pd.DataFrame], nodes: Nodes, model: Model) -> None:
        self._network, self._equipment, self._nodes, self._model = network, equipment, nodes, model

    def add_all(self, details: Details) -> None:
        self._add_loads(details)
        self._add_shunts()
        self._add_generators()
        self._add_compensators()
        self._add_batteries()
        self._add_dc_lines(details)

    def _placed(self, kind: str) -> tuple[pd.DataFrame, tuple[Any, Any, Any], Any]:
        table = self._equipment[kind]
        return table, (names_of(table.index), table.name, self._nodes.of(kind)), table.connected.to_numpy(bool)

    def _add_loads(self, details: Details) -> None:
        loads, place, connected = self._placed("loads")
        refuse("loads without P or Q", loads.index[loads.p0.isna() | loads.q0.isna()])
        add_loads(self._model, *place, loads.p0, loads.q0, connected, **details.shares(loads.index))
        buses = self._network.get_buses(attributes=["fictitious_p0", "fictitious_q0"]).fillna(0)
        buses = buses[(buses != 0).any(axis=1)]
        if len(buses):  # A state estimator's mismatches.
            names, at = names_of(buses.index) + " mismatch", self._nodes.first_on(buses.index)
            add_loads(self._model, names, "", at, buses.fictitious_p0, buses.fictitious_q0, True)

    def _add_shunts(self) -> None:
        shunts, (names, labels, bus), connected = self._placed("shunt_compensators")
        watched = self._nodes.watched(shunts.regulated_element_id, shunts.regulating_bus_id)
        regulates = shunts.regulating.to_numpy(bool) & (watched != NONE)
        half_band = shunts.target_deadband.fillna(0) / 2
        rows = self._model.add(
            "shunt",
            name=names,
            label=labels,
            bus=bus,
            status=connected,
            position=shunts.section_count,
            regulates=regulates,
            regulated_bus=np.where(regulates, watched, NONE),
            low_pu=((shunts.target_v - half_band) / self._nodes.kv[watched]).where(regulates),
            high_pu=((shunts.target_v + half_band) / self._nodes.kv[watched]).where(regulates),
        )
        even = self._network.get_linear_shunt_compensator_sections().fillna(0)
        even = even.loc[even.index.repeat(even.max_section_count)]
        count = even.groupby(level=0).cumcount() + 1
        uneven = self._network.get_non_linear_shunt_compensator_sections().fillna(0)
        for ids, position, g, b in (
            (shunts.index, 0, 0.0, 0.0),
            (even.index, count, even.g_per_section * count, even.b_per_section * count),
            (uneven.index.get_level_values(0), uneven.index.get_level_values(1), uneven.g, uneven.b),
        ):
            of = shunts.index.get_indexer(ids)
            squared_kv = self._nodes.kv[bus[of]] ** 2
            self._model.add("shunt_step", shunt=rows[of], position=position, g_mw=g * squared_kv, b_mvar=b * squared_kv)

    def _regulation(self, kind: str, able: Any) -> dict[str, Any]:
        """One whose regulated terminal is disconnected keeps its reactive output."""
        table, own = self._equipment[kind], self._nodes.of(kind)
        watched = own.copy()
        elsewhere = ((table.regulated_element_id != table.index) & (table.regulated_element_id != "")).to_numpy()
        watched[elsewhere] = self._nodes.watched(
            table.regulated_element_id[elsewhere], table.regulated_bus_id[elsewhere]
        )
        holds_voltage = table.regulating.astype(bool) & table.regulation_mode.astype(str).str.startswith("VOLTAGE")
        regulates = (holds_voltage & able & (table.regulated_bus_id != "")).to_numpy(bool)
        refuse("devices that regulate a bus that was not found", table.index[regulates & (watched == NONE)])
        setpoint = table.target_v / self._nodes.kv[watched]
        senseless = regulates & ~setpoint.between(*SETPOINTS_PU).to_numpy()
        self._model.remarks += listed("units with a senseless setpoint, which keep their Q", table.index[senseless])
        regulates = regulates & ~senseless
        return {
            "regulates": regulates,
            "regulated_bus": np.where(watched == own, NONE, watched),
            "vg_pu": setpoint.where(regulates, 1.0),
        }

    def _add_generators(self) -> None:
        units, place, connected = self._placed("generators")
        refuse("units without P", units.index[units.target_p.isna()])
        low, high = bounded(units.min_q_at_target_p), bounded(units.max_q_at_target_p)
        shares = self._network.get_extensions("coordinatedReactiveControl").q_percent
        curved = (units.reactive_limits_kind == "CURVE").to_numpy()
        rows = add_units(
            self._model,
            *place,
            connected,
            units.target_p,
            pmin_mw=bounded(units.min_p),
            pmax_mw=units.max_p.where(units.max_p < 1e30, np.maximum(units.target_p, UNSTATED_PMAX_MW)),
            qg_mvar=units.target_q.fillna(0),
            qmin_mvar=np.where(curved, np.nan, low),
            qmax_mvar=np.where(curved, np.nan, high),
            key=shares.reindex(units.index).fillna(0).clip(lower=0),
            **self._regulation("generators", high - low >= LEAST_RANGE_MVAR),
        )
        points = self._network.get_reactive_capability_curve_points()
        unit = units.index.get_indexer(points.index.get_level_values(0))
        points, unit = points[unit != NONE], unit[unit != NONE]
        self._model.add("curve", gen=rows[unit], p_mw=points.p, qmin_mvar=points.min_q, qmax_mvar=points.max_q)

    def _add_compensators(self) -> None:
        """Their reactive power counts as a load's does."""
        compensators, place, connected = self._placed("static_var_compensators")
        kv = self._nodes.kv[place[2]]
        sloped = compensators.regulation_mode == "VOLTAGE_PER_REACTIVE_POWER"
        add_units(
            self._model,
            *place,
            connected,
            qg_mvar=0.0 - compensators.target_q.fillna(0),
            qmin_mvar=bounded(compensators.b_min.clip(-1e30, 1e30) * kv**2),
            qmax_mvar=bounded(compensators.b_max.clip(-1e30, 1e30) * kv**2),
            slope_pu=(compensators.slope * BASE_MVA / kv).where(sloped).fillna(0),
            compensator=True,
            **self._regulation("static_var_compensators", True),
        )

    def _add_batteries(self) -> None:
        batteries, place, connected = self._placed("batteries")
        refuse(
            "batteries that regulate, which Tieline does not model", batteries.index[batteries.regulating & connected]
        )
        add_units(self._model, *place, connected, batteries.target_p, qg_mvar=batteries.target_q.fillna(0))

    def _stations(self) -> pd.DataFrame:
        kind = "vsc_converter_stations"
        voltage_source, regulation = self._equipment[kind], self._regulation(kind, True)
        remote = regulation["regulates"] & (voltage_source.regulated_bus_id != voltage_source.bus_id)
        refuse("converters that regulate another bus, which Tieline does not model", voltage_source.index[remote])
        voltage_source = voltage_source.assign(
            bus=self._nodes.of(kind), vm_pu=regulation["vg_pu"].where(regulation["regulates"], 0.0), power_factor=1.0
        )
        line_commutated = self._equipment["lcc_converter_stations"].assign(bus=self._nodes.of("lcc_converter_stations"))
        stations = pd.concat([table for table in (voltage_source, line_commutated) if len(table)])
        return stations.reindex(columns=voltage_source.columns)

    def _add_dc_lines(self, details: Details) -> None:
        lines = self._network.get_hvdc_lines()
        if lines.empty:
            return
        forward = lines.converters_mode == "SIDE_1_RECTIFIER_SIDE_2_INVERTER"
        one, other = lines.converter_station1_id, lines.converter_station2_id
        ends = self._stations().loc[np.column_stack([one.where(forward, other), other.where(forward, one)]).ravel()]
        kept = 1 - ends.loss_factor.to_numpy() / 100
        sent = lines.target_p.to_numpy()
        direct = sent * kept[::2]
        received = (direct - lines.r.to_numpy() * (direct / lines.nominal_v.to_numpy()) ** 2) * kept[1::2]
        sent, received = _with_stated_losses(sent, received, ends.index.map(details.converter_mw).to_numpy(float))
        p_mw = np.column_stack([0.0 - sent, received]).ravel()
        self._model.add(
            "dc_terminal",
            name=names_of(lines.index).repeat(2),
            label=lines.name.repeat(2),
            bus=ends.bus,
            from_end=np.tile([True, False], len(lines)),
            p_mw=p_mw,
            q_mvar=ends.target_q.fillna(0) - np.abs(p_mw) * np.tan(np.arccos(ends.power_factor.abs())),
            status=(lines.connected1 & lines.connected2).repeat(2),
            vm_pu=ends.vm_pu.fillna(0),
            qmin_mvar=bounded(ends.min_q_at_target_p.fillna(0)),
            qmax_mvar=bounded(ends.max_q_at_target_p.fillna(0)),
            loss0_mw=(sent - received).repeat(2),
        )
