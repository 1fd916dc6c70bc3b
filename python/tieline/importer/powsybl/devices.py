"""Loads, shunts, units, compensators and DC lines."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from pypowsybl.network import Network

from tieline.importer.graph import cut_off_bays
from tieline.importer.injections import (
    LEAST_RANGE_MVAR,
    UNUSED_FACTORS,
    active_ranges,
    add_dc_lines,
    add_loads,
    add_lone_converters,
    add_units,
    voltage_regulation,
)
from tieline.importer.mismatches import add_as_loads
from tieline.importer.model import BASE_MVA, NONE, Model
from tieline.importer.positions import present_positions
from tieline.importer.powsybl.details import Details
from tieline.importer.powsybl.nodes import Nodes
from tieline.importer.powsybl.tables import bounded, is_current, is_remote, names_of
from tieline.importer.refusal import listed, refuse


class Devices:
    def __init__(self, network: Network, equipment: dict[str, pd.DataFrame], nodes: Nodes, model: Model) -> None:
        self._network, self._equipment, self._nodes, self._model = network, equipment, nodes, model
        self._is_cut_off = cut_off_bays(model)

    def add_all(self, details: Details, is_reference: Any, is_whole: bool) -> None:
        self._add_loads(details)
        self._add_shunts()
        self._add_generators(is_reference, is_whole)
        self._add_compensators()
        self._add_batteries()
        self._add_dc_lines()

    def _placed(self, kind: str) -> tuple[pd.DataFrame, tuple[Any, Any, Any], Any]:
        table = self._equipment[kind]
        self._model.ready |= set(names_of(table.index[self._is_cut_off[self._nodes.of(kind)]]))
        return table, (names_of(table.index), table.name, self._nodes.of(kind)), table.connected.to_numpy(bool)

    def _add_loads(self, details: Details) -> None:
        loads, place, connected = self._placed("loads")
        refuse("loads without P or Q", loads.index[loads.p0.isna() | loads.q0.isna()])
        add_loads(self._model, *place, loads.p0, loads.q0, connected, **details.shares(loads.index))
        buses = self._network.get_buses(attributes=["fictitious_p0", "fictitious_q0"]).fillna(0)
        buses = buses[(buses != 0).any(axis=1)]
        if len(buses):  # A state estimator's mismatches.
            names, at = names_of(buses.index) + " mismatch", self._nodes.first_on(buses.index)
            add_as_loads(self._model, names, at, buses.fictitious_p0, buses.fictitious_q0)

    def _add_shunts(self) -> None:
        shunts, (names, labels, bus), connected = self._placed("shunt_compensators")
        watched = self._nodes.watched(shunts.regulated_element_id, shunts.regulating_bus_id)
        regulates = shunts.regulating.to_numpy(bool) & (watched != NONE)
        stated, solved, ends = shunts.section_count, shunts.solved_section_count, (0, shunts.max_section_count)
        may_have_moved = shunts.regulating & is_current(self._network, solved)
        positions = present_positions(self._model, names, stated, solved, may_have_moved, ends)
        half_band = shunts.target_deadband.fillna(0) / 2
        rows = self._model.add(
            "shunt",
            name=names,
            label=labels,
            bus=bus,
            status=connected,
            position=positions.astype(int),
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

    def _regulation(self, kind: str, has_range: Any = True) -> dict[str, Any]:
        """One whose regulated terminal is disconnected keeps its reactive output."""
        table, own = self._equipment[kind], self._nodes.of(kind)
        watched = own.copy()
        elsewhere = is_remote(table)
        watched[elsewhere] = self._nodes.watched(
            table.regulated_element_id[elsewhere], table.regulated_bus_id[elsewhere]
        )
        holds_voltage = table.regulating.astype(bool) & table.regulation_mode.astype(str).str.startswith("VOLTAGE")
        has_bus = (table.regulated_bus_id != "") | (self._is_cut_off[own] & ~elsewhere)
        regulates = (holds_voltage & has_bus & (has_range | (watched != NONE))).to_numpy(bool)
        refuse("devices that regulate a bus that was not found", table.index[regulates & (watched == NONE)])
        blind = table.index[holds_voltage & table.connected.astype(bool) & (table.regulated_bus_id == "")]
        self._model.remarks += listed("units that regulate a disconnected terminal, which keep their Q", blind)
        return voltage_regulation(self._model, table.index, own, watched, regulates, table.target_v)

    def _active_ranges(self, units: pd.DataFrame, is_reference: Any, is_whole: bool) -> dict[str, Any]:
        """The file may exclude a unit from balancing, or narrow its range for that."""
        control = self._network.get_extensions("activePowerControl").reindex(units.index)
        excluded = control.participate.eq(False)
        low = np.fmax(units.min_p, control.min_target_p).mask(excluded, 0.0)
        high = np.fmin(units.max_p, control.max_target_p).mask(excluded, 0.0)
        self._model.remarks += listed(UNUSED_FACTORS, units.index[(control.participation_factor > 0) & ~excluded])
        return active_ranges(units.target_p, low, high, units.connected.astype(bool), is_reference, is_whole)

    def _add_generators(self, is_reference: Any, is_whole: bool) -> None:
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
            **self._active_ranges(units, is_reference, is_whole),
            qg_mvar=units.target_q.fillna(0),
            qmin_mvar=np.where(curved, np.nan, low),
            qmax_mvar=np.where(curved, np.nan, high),
            key=shares.reindex(units.index).fillna(0).clip(lower=0),
            **self._regulation("generators", has_range=high - low >= LEAST_RANGE_MVAR),
        )
        points = self._network.get_reactive_capability_curve_points()
        unit = units.index.get_indexer(points.index.get_level_values(0))
        points, unit = points[unit != NONE], unit[unit != NONE]
        self._model.add("curve", gen=rows[unit], p_mw=points.p, qmin_mvar=points.min_q, qmax_mvar=points.max_q)

    def _add_compensators(self) -> None:
        """Their reactive power counts as a load's does. One that does not regulate is off."""
        compensators, place, connected = self._placed("static_var_compensators")
        kv = self._nodes.kv[place[2]]
        holds_flow = compensators.regulation_mode == "REACTIVE_POWER"
        drawn = compensators.target_q.mask(holds_flow & is_remote(compensators), compensators.local_target_q)
        sloped = compensators.regulation_mode == "VOLTAGE_PER_REACTIVE_POWER"
        add_units(
            self._model,
            *place,
            connected,
            qg_mvar=0.0 - drawn.where(compensators.regulating.astype(bool)).fillna(0),
            qmin_mvar=bounded(compensators.b_min.clip(-1e30, 1e30) * kv**2),
            qmax_mvar=bounded(compensators.b_max.clip(-1e30, 1e30) * kv**2),
            slope_pu=(compensators.slope * BASE_MVA / kv).where(sloped).fillna(0),
            compensator=True,
            **self._regulation("static_var_compensators"),
        )

    def _add_batteries(self) -> None:
        batteries, place, connected = self._placed("batteries")
        regulating = batteries.index[batteries.regulating & connected & self._model.is_own(place[2])]
        refuse("batteries that regulate, which Tieline does not model", regulating)
        add_units(self._model, *place, connected, batteries.target_p, qg_mvar=batteries.target_q.fillna(0))

    def _stations(self) -> pd.DataFrame:
        kind = "vsc_converter_stations"
        voltage_source, regulation = self._equipment[kind], self._regulation(kind)
        remote = regulation["regulates"] & (voltage_source.regulated_bus_id != voltage_source.bus_id)
        remote &= self._model.is_own(self._nodes.of(kind))
        refuse("converters that regulate another bus, which Tieline does not model", voltage_source.index[remote])
        voltage_source = voltage_source.assign(
            bus=self._nodes.of(kind), vm_pu=regulation["vg_pu"] * regulation["regulates"], power_factor=1.0
        )
        line_commutated = self._equipment["lcc_converter_stations"].assign(bus=self._nodes.of("lcc_converter_stations"))
        stations = pd.concat([table for table in (voltage_source, line_commutated) if len(table)])
        return stations.reindex(columns=voltage_source.columns)

    def _add_dc_lines(self) -> None:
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
        mw = np.abs(np.column_stack([sent, received]).ravel())
        add_dc_lines(
            self._model,
            *(names_of(lines.index), lines.name, ends.bus, sent, received, lines.connected1 & lines.connected2),
            q_mvar=ends.target_q.fillna(0) - mw * np.tan(np.arccos(ends.power_factor.abs())),
            vm_pu=ends.vm_pu.fillna(0),
            qmin_mvar=bounded(ends.min_q_at_target_p.fillna(0)),
            qmax_mvar=bounded(ends.max_q_at_target_p.fillna(0)),
        )
        is_ready = (ends.connected.to_numpy(bool) | self._is_cut_off[ends.bus]).reshape(-1, 2).all(axis=1)
        self._model.ready |= set(names_of(lines.index[is_ready & ~(lines.connected1 & lines.connected2)]))
        is_live = ends.connected.to_numpy(bool) & ends.index.isin(self._equipment["vsc_converter_stations"].index)
        add_lone_converters(self._model, names_of(ends.index), is_live)
