"""A cycle's RAW export mostly differs from the last one in its readings. Those are set in the network that is already
loaded, which is far quicker than loading it. Any other difference has it loaded anew."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable
from functools import cached_property
from typing import Any

import numpy as np
import pandas as pd
import pypowsybl

from tieline.importer.archives import zipped
from tieline.importer.powsybl.conversion import Loaded, export_details
from tieline.importer.powsybl.details import Details
from tieline.importer.powsybl.tables import fetch_equipment
from tieline.importer.raw import Raw, Record, fields_of, number_in, title_of
from tieline.importer.raw_case import TITLES, key_of
from tieline.importer.raw_fields import KIND_OF_SECTION, fields_of_lines

TABLES = {
    "load": ("loads", ["connected"]),
    "generator": ("generators", ["connected"]),
    "fixed shunt": ("shunt_compensators", ["connected"]),
    "branch": ("lines", ["connected1", "connected2"]),
    "transformer": ("2_windings_transformers", ["connected1", "connected2"]),
}
"""By section, PowSyBl's table and its columns for the status."""
SAME_RATIO = 1e-7
STAR_VOLTAGE = 9, 10


class _OtherEquipment(Exception):
    pass


def _require(is_same: Any) -> None:
    if not np.all(is_same):
        raise _OtherEquipment


def _differing(lines: Iterable[tuple[str, str]], readings: Collection[int]) -> tuple[list[Record], list[Record]]:
    """The records that have changed, before and now. Only those fields may have."""
    before, now = [], []
    for old_line, new_line in lines:
        if old_line != new_line:
            before.append(old := fields_of(old_line))
            now.append(new := fields_of(new_line))
            rest = new.copy()
            for field in readings:
                rest[field : field + 1] = old[field : field + 1]
            if rest != old:
                raise _OtherEquipment
    return before, now


def _name_of(section: str, record: Record) -> str:
    kind = KIND_OF_SECTION[section]
    values = zip(fields_of_lines(kind, 35)[0], record[:4], strict=False)
    return TITLES[kind].format_map({field.name: title_of([value], 1) for field, value in values})


def _without_voltages(buses: list[Record]) -> list[Record]:
    return [bus[:7] + bus[9:] for bus in buses]


def _column(records: list[Record], field: int) -> Any:
    """Defaults are left to PowSyBl."""
    values = np.array([number_in(record, field, np.nan) for record in records])
    _require(np.isfinite(values))
    return values


class LoadedRaw:
    """The network of the last export. What it gives depends on that file alone."""

    def __init__(self, raw: Raw) -> None:
        network = pypowsybl.network.load_from_binary_buffer(zipped({"case.raw": raw.text().encode()}))
        has_shares = any(float(value or 0) for load in raw.records("load") for value in load[7:11])
        details = export_details(network) if has_shares or any(raw.substations) else Details()
        self.loaded = Loaded(network, details, fetch_equipment(network, {}))
        self._network, self._ids = network, dict[str, str]()
        self._transformers = [(start, len(records)) for start, records in raw.transformers()]
        self._raw: Raw | None = raw

    def take(self, raw: Raw) -> bool:
        """False if more than readings have changed. This is then of no more use, nor is it after an exception."""
        before, self._raw = self._raw, None
        if before is None:
            return False
        try:
            self._update(before, raw)
        except (_OtherEquipment, pypowsybl.PyPowsyblError):
            return False
        self._raw = raw
        self.loaded.equipment = fetch_equipment(self._network, self.loaded.equipment)
        return True

    def _update(self, before: Raw, raw: Raw) -> None:
        _require(
            (before.revision, before.heading[:2], before.substations)
            == (raw.revision, raw.heading[:2], raw.substations)
        )
        takers: dict[str, Callable[[Raw, list[tuple[str, str]]], object]] = {
            "load": self._take_loads,
            "generator": self._take_units,
            "fixed shunt": self._take_fixed_shunts,
            "branch": self._take_lines,
            "transformer": self._take_transformers,
        }
        changed = [each for each, lines in raw.sections.items() if each != "bus" and lines != before.sections[each]]
        _require(_without_voltages(before.buses) == _without_voltages(raw.buses))
        _require([each in takers and len(raw.sections[each]) == len(before.sections[each]) for each in changed])
        for section in changed:
            self.loaded.equipment.pop(TABLES[section][0], None)
            takers[section](raw, list(zip(before.sections[section], raw.sections[section], strict=True)))
        self._take_voltages([new for old, new in zip(before.buses, raw.buses, strict=True) if old != new])

    def _take_voltages(self, records: list[Record]) -> None:
        """They give the reference's angle, and the flows to areas that are cut away."""
        if not records:
            return
        buses = self._network.get_bus_breaker_view_buses(attributes=["voltage_level_id", "bus_id"])
        buses = buses.reindex([f"B{record[0]}" for record in records])
        _require(buses.voltage_level_id.notna())  # A substation's nodes have other names.
        kv = buses.voltage_level_id.map(self._network.get_voltage_levels(attributes=["nominal_v"]).nominal_v)
        live = buses.assign(v_mag=_column(records, 7) * kv, v_angle=_column(records, 8))[buses.bus_id != ""]
        self._network.update_buses(live.set_index("bus_id")[["v_mag", "v_angle"]].rename_axis("id"))

    def _ids_of(self, raw: Raw, section: str, records: list[Record]) -> Any:
        if not self._ids:
            ids = self._network.get_identifiables(attributes=[]).index
            self._ids = {key_of(each): each for each in ids}
            _require(len(self._ids) == len(ids))
        found = [self._ids.get(key_of(_name_of(section, record))) for record in records]
        _require(None not in found)
        return np.array(found, dtype=object)

    def _take_status(self, raw: Raw, section: str, before: list[Record], now: list[Record], field: int) -> None:
        switched = [new for old, new in zip(before, now, strict=True) if old[field:][:1] != new[field:][:1]]
        if switched:
            ids, status = self._ids_of(raw, section, switched), _column(switched, field)
            _require(np.isin(status, (0, 1)).all() and not any(raw.substations) and self._watched.isdisjoint(ids))
            table, columns = TABLES[section]
            live = self._network.get_buses(attributes=[]).index
            getattr(self._network, f"update_{table}")(id=ids, **dict.fromkeys(columns, status == 1))
            _require(live.equals(self._network.get_buses(attributes=[]).index))

    @cached_property
    def _watched(self) -> set[str]:
        """PowSyBl has a regulator watch its bus through any one element that is connected there when it loads."""
        network = self._network
        watched = set(network.get_ratio_tap_changers(all_attributes=True).regulated_element_id)
        for table in ("generators", "shunt_compensators", "static_var_compensators", "vsc_converter_stations"):
            elements = getattr(network, f"get_{table}")(attributes=["regulated_element_id"]).regulated_element_id
            watched.update(elements[elements != elements.index])
        if len(shifters := network.get_phase_tap_changers(attributes=["regulating_bus_id"])):  # They name no element.
            terminals = network.get_terminals(attributes=["bus_id"]).bus_id
            watched.update(shifters.index, terminals.index[terminals.isin(set(shifters.regulating_bus_id) - {""})])
        return watched

    def _take_loads(self, raw: Raw, lines: list[tuple[str, str]]) -> None:
        def parts_of(loads: list[Record]) -> Any:
            """By load, by constant power, current and admittance, and by P and Q."""
            return np.reshape([number_in(load, field) for load in loads for field in range(5, 11)], (-1, 3, 2))

        before, now = _differing(lines, (2, *range(5, 11)))
        old, new = parts_of(before), parts_of(now)
        # The parts that follow the voltage are shares of the whole, and those are equipment.
        follows = old[:, 1:].any(axis=1) | new[:, 1:].any(axis=1)
        _require(~follows | (((old != 0) == (new != 0)).all(axis=1) & (np.count_nonzero(new, axis=1) == 1)))
        p_mw, q_mvar = new.sum(axis=1).T
        self._network.update_loads(id=self._ids_of(raw, "load", now), p0=p_mw, q0=q_mvar)
        self._take_status(raw, "load", before, now, 2)

    def _take_units(self, raw: Raw, lines: list[tuple[str, str]]) -> None:
        status = 15 if raw.revision >= 35 else 14
        fields = {"target_p": 2, "target_q": 3, "max_q": 4, "min_q": 5, "max_p": status + 2, "min_p": status + 3}
        before, now = _differing(lines, (*fields.values(), 6, status))
        ids, values = self._ids_of(raw, "generator", now), {name: _column(now, at) for name, at in fields.items()}
        # Without a range or a setpoint, a unit holds no voltage.
        _require((values["max_q"] > values["min_q"]) == (_column(before, 4) > _column(before, 5)))
        self._network.update_generators(id=ids, **values)
        old_pu, new_pu = _column(before, 6), _column(now, 6)
        if (moved := old_pu != new_pu).any():
            units = self._network.get_generators(id=ids[moved], attributes=["target_v"])
            _require((units.target_v > 0) & (old_pu[moved] > 0) & (new_pu[moved] > 0))
            nominal_kv = (units.target_v / old_pu[moved]).round(9)
            self._network.update_generators(id=ids[moved], target_v=new_pu[moved] * nominal_kv)
        self._take_status(raw, "generator", before, now, status)

    def _take_fixed_shunts(self, raw: Raw, lines: list[tuple[str, str]]) -> None:
        self._take_status(raw, "fixed shunt", *_differing(lines, [2]), 2)

    def _take_lines(self, raw: Raw, lines: list[tuple[str, str]]) -> None:
        status = 23 if raw.revision >= 35 else 13
        self._take_status(raw, "branch", *_differing(lines, [status]), status)

    def _take_transformers(self, raw: Raw, lines: list[tuple[str, str]]) -> None:
        first_lines, tapped, rises, step_counts = [], [], [], []
        for start, count in self._transformers:
            first, impedances, winding, *others = own = lines[start : start + count]
            if all(old == new for old, new in own):
                continue
            _differing([impedances], STAR_VOLTAGE)
            _differing(others if count == 4 else [first, winding, *others], ())
            first_lines.append(first)
            before, now = _differing([winding], [0])
            if now:
                _require(number_in(now[0], 2) == 0 and number_in(before[0], 0) > 0)
                tapped.append(fields_of(first[1]))
                rises.append(number_in(now[0], 0) / number_in(before[0], 0))
                step_counts.append(number_in(now[0], 22 if raw.revision >= 35 else 12))
        self._take_status(raw, "transformer", *_differing(first_lines, [11]), 11)
        if tapped:
            self._take_ratios(pd.Series(rises, self._ids_of(raw, "transformer", tapped)), step_counts)

    def _take_ratios(self, rises: pd.Series, step_counts: list[float]) -> None:
        """A ratio between the steps would be a further step."""
        taps = self._network.get_ratio_tap_changers(attributes=["tap", "step_count"])
        taps = taps[taps.index.isin(rises.index)].reindex(rises.index)
        _require(taps.step_count == step_counts)
        steps = self._network.get_ratio_tap_changer_steps(attributes=["rho"]).rho
        steps = steps[steps.index.get_level_values(0).isin(rises.index)]
        wanted = steps.loc[list(zip(taps.index, taps.tap, strict=True))].to_numpy() / rises
        positions = dict(steps.index[(steps.div(wanted, level=0) - 1).abs() < SAME_RATIO].tolist()[::-1])
        _require(len(positions) == len(rises))
        self._network.update_ratio_tap_changers(id=list(positions), tap=list(positions.values()))
