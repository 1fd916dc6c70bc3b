"""Checks a case, fills in the defaults that depend on other fields, and restates records in their plainest form."""

from __future__ import annotations

import numpy as np
import pandas as pd

from tieline.importer.raw_case import BUS_FIELDS, LOAD_BUS, PLANT_BUS, RATES, TITLES, Case, key_of, titles_of
from tieline.importer.raw_controls import FOLLOWS_POWER_FACTOR, MOVES_RATIO
from tieline.importer.raw_fields import fields_read
from tieline.importer.raw_impedance_tables import read_impedance_tables
from tieline.importer.refusal import BadInput, listed, refuse

LEAST_LOAD_MW = 1e-5
POWER_CONTROL = 2
"""The TYPE of the voltage source converter that sets a line's flow."""
CODES = {
    "bus": {"ide": range(1, 5)},
    **{kind: {"stat": range(2)} for kind in ("load", "fixshunt", "acline", "subnode")},
    "generator": {"stat": range(2), "wmod": range(5)},
    "swshunt": {"stat": range(2), "modsw": range(7), "adjm": range(2)} | {f"n{n}": range(1000) for n in range(1, 9)},
    "transformer": {"stat": range(5)}
    | {f"cod{side}": range(-5, 6) for side in "123"}
    | {f"ntp{side}": range(10_000) for side in "123"},
    "twotermdc": {"mdc": range(3)},
    "vscdc": {"mdc": range(2), "type1": range(3), "type2": range(3)},
    "facts": {"mode": range(9)},
}
"""For each table whose records go into the model, the values that its codes may have."""


def correct(case: Case) -> None:
    if not case.base_mva > 0:
        raise BadInput(f"its SBASE is {case.base_mva:g}")
    refuse("bus numbers that are used twice", case["bus"].ibus[case["bus"].ibus.duplicated()].astype(int))
    for kind in ("acline", "sysswd", "msline"):  # A minus marks the metered end.
        case[kind][["ibus", "jbus"]] = case[kind][["ibus", "jbus"]].abs()
    _restate_switching_devices(case)
    for kind in TITLES:
        case.name_records(kind)
    _tell_circuits_apart(case)
    _check_records(case)
    if case.revision < 34:  # Its lines have no names.
        lines = case["acline"]
        ends = case.of_buses("name", lines.ibus) + "_" + case.of_buses("name", lines.jbus)
        lines["name"] = (ends + "_" + lines.ckt).where(ends != "_", "")
    _account_for_what_is_not_modelled(case)
    _restate_loads(case["load"])
    _restate_units(case)
    _restate_vsc_lines(case)
    _keep_converters_within_ratings(case)
    _complete_transformers(case)
    read_impedance_tables(case)
    _fix_taps_without_a_range(case)


def _restate_switching_devices(case: Case) -> None:
    """Each gets the ratings of its set. Those between buses become the branches that they are in the power flow."""
    sets = case["ratingset"].drop_duplicates("name").set_index("name")
    for kind in ("sysswd", "subswd"):
        devices = case[kind]
        rates = sets.reindex(devices.rsetnam).reset_index(drop=True)
        devices[RATES] = rates.fillna(devices.reindex(columns=RATES, fill_value=0.0))
        case.remarks += listed("rating sets that the file lacks", sorted({*devices.rsetnam} - {*sets.index, "", "0"}))
    if len(devices := case["sysswd"]):
        devices = devices.assign(stat=(devices.stat != 0) * 1.0).reindex(columns=case["acline"].columns, fill_value=0.0)
        case.tables["acline"] = pd.concat([case["acline"], devices], ignore_index=True)


def _tell_circuits_apart(case: Case) -> None:
    """Converted cases give parallel branches one circuit identifier."""
    lines, wholes = case["acline"], case["transformer"]
    # PowSyBl would keep only one of two transformers, whichever end they are written from.
    turned = wholes.assign(ibus=np.minimum(wholes.ibus, wholes.jbus), jbus=np.maximum(wholes.ibus, wholes.jbus))
    places = {
        "acline": [np.minimum(lines.ibus, lines.jbus), np.maximum(lines.ibus, lines.jbus), lines.ckt.map(str.strip)],
        "transformer": [wholes.title.where(wholes.kbus != 0, titles_of(turned, TITLES["transformer"]))],
    }
    for kind, place in places.items():
        earlier = (rows := case[kind]).groupby(place).cumcount()
        if (repeats := earlier > 0).any():
            rows.loc[repeats, "ckt"] = rows.ckt[repeats].str.strip() + "#" + (earlier[repeats] + 1).astype(str)
            case.name_records(kind)
            case.remark("parallel branches that repeat a circuit identifier, kept as", rows[repeats])


def _check_records(case: Case) -> None:
    for kind, codes in CODES.items():
        repeats = case[kind].title.map(key_of).duplicated()
        case.refuse("records that repeat an identifier", case[kind][repeats])
        case.keep(kind, ~repeats)
        rows = case[kind]
        for end in (end for end in BUS_FIELDS if end in rows):
            is_unused = (rows[end] == 0) & ((kind, end) in (("transformer", "kbus"), ("facts", "jbus")))
            refuse("records at a bus that the file lacks", rows.title[~rows[end].isin(case["bus"].ibus) & ~is_unused])
        for code, values in codes.items():
            what = f"records whose {code.upper()} is not one of {values[0]} to {values[-1]}"
            case.refuse(what, rows[~rows[code].isin(values)])
    pairs = case["transformer"][case["transformer"].kbus == 0]
    case.refuse("transformers of two windings whose STAT is neither 0 nor 1", pairs[pairs.stat > 1])


def _account_for_what_is_not_modelled(case: Case) -> None:
    for what, kind, which in (
        ("induction machines", "indmach", case["indmach"].stat != 0),
        ("FACTS devices in series", "facts", (case["facts"].jbus != 0) & (case["facts"]["mode"] != 0)),
        ("multi-terminal DC data", "ntermdcconv", slice(None)),
        ("GNE data", "gne", slice(None)),
        ("voltage droop control data", "droop", case["droop"].stat != 0),
        ("bypassed branches", "acline", (case["acline"].bp != 0) & (case["acline"].stat != 0)),
    ):
        case.refuse(f"{what}, which Tieline does not model", case[kind][which])
    case.keep("facts", case["facts"].jbus == 0)
    units, idle = case["generator"], case["droop"].name[case["droop"].stat == 0]
    drooping = units[~units.droopname.isin(["", *idle]) & (units.stat != 0)]
    case.refuse("units under voltage droop control, which Tieline does not model", drooping)
    case.remark(
        "multi-section lines, whose sections are outages of their own unless a .con list names the line", case["msline"]
    )
    case.remark("interfaces, left out", case["interface"])
    buses = case["bus"]
    differ = ((buses.evhi != buses.nvhi) & (buses.evhi != 1.1)) | ((buses.evlo != buses.nvlo) & (buses.evlo != 0.9))
    case.remark("buses whose EVHI and EVLO are left out, so that NVHI and NVLO hold after an outage", buses[differ])
    for kind in CODES:
        for field in (field for field in fields_read(kind) if field.mark == "!"):
            stated = case[kind][~case[kind][field.name].isin([0, field.default])]
            case.remark(f"records whose {field.name.upper()} is left out", stated)


def _restate_loads(loads: pd.DataFrame) -> None:
    """PowSyBl adds YQ to the load, though a positive one is capacitive, and passes over a load's generation."""
    loads["yq"] = 0.0 - loads.yq
    for part in "pq":
        constant = loads[f"{part}l"] - loads[f"dgen{part}"] * (loads.dgenm != 0)
        following = loads[[f"i{part}", f"y{part}"]]
        # Its parts become shares of their sum, which so must not vanish.
        vanishes = following.any(axis=1) & ((constant + following.sum(axis=1)).abs() < LEAST_LOAD_MW / 2)
        loads[f"{part}l"] = constant + LEAST_LOAD_MW * vanishes
    loads[["dgenp", "dgenq", "dgenm"]] = 0.0


def _restate_units(case: Case) -> None:
    """A wind unit's limits may follow from its power factor. One without a range makes what its limits say."""
    units = case["generator"]
    units["mbase"] = units.mbase.where(units.mbase > 0, case.base_mva)
    follows, has_factor = units.wmod.isin(FOLLOWS_POWER_FACTOR), units.wpf.abs().between(0, 1, inclusive="right")
    case.refuse("wind units without a power factor", units[follows & ~has_factor])
    mvar = units.pg * np.tan(np.arccos(units.wpf.where(has_factor, 1.0)))
    units["qt"] = units.qt.mask(follows, mvar.where(units.wmod == 3, mvar.abs()))
    units["qb"] = units.qb.mask(follows, mvar.where(units.wmod == 3, -mvar.abs()))
    for low, high in (("pb", "pt"), ("qb", "qt")):
        what = f"running units whose {low.upper()} is above their {high.upper()}"
        case.refuse(what, units[(units[low] > units[high]) & (units.stat != 0)])
        units[[low, high]] = np.sort(units[[low, high]])
    at_load_bus = case.of_buses("ide", units.ibus) == LOAD_BUS
    units["qg"] = units.qg.mask((units.qt == units.qb) & ((units.wmod == 3) | ~at_load_bus), units.qt)
    what = "units at a bus of type 1, which make their PG and QG here, though PSS/E may leave them out"
    case.remark(what, units[at_load_bus & (units.stat != 0)])


def _restate_vsc_lines(case: Case) -> None:
    """A line needs both converters. PowSyBl finds the direction of the flow only if the first one sets it."""
    lines = case["vscdc"]
    lines["mdc"] *= (lines.type1 != 0) & (lines.type2 != 0)
    case.refuse("DC lines whose converters have the same TYPE", lines[(lines.mdc != 0) & (lines.type1 == lines.type2)])
    for side in "12":
        watched = lines[f"vsreg{side}"]
        is_remote = (watched != lines[f"ibus{side}"]) & np.isin(case.of_buses("ide", watched), [LOAD_BUS, PLANT_BUS])
        acts = (lines.mdc != 0) & (lines[f"mode{side}"] == 1)
        case.refuse("converters that regulate another bus, which Tieline does not model", lines[is_remote & acts])
    first = [name for name in lines if name.endswith("1")]
    second, turned = [f"{name[:-1]}2" for name in first], lines.type2 == POWER_CONTROL
    lines.loc[turned, first + second] = lines.loc[turned, second + first].to_numpy()


def _keep_converters_within_ratings(case: Case) -> None:
    """SMAX, and IMAX at the setpoint, leave room for so much reactive power. With a PWF of 1 only that yields."""
    lines = case["vscdc"]
    lines["is_overloaded"] = False
    for side in "12":
        holds, buses = lines[f"mode{side}"] == 1, lines[f"ibus{side}"]
        kv = case.of_buses("baskv", buses) * lines[f"acset{side}"].where(holds, case.of_buses("vm", buses))
        ratings = pd.concat([lines[f"smax{side}"], np.sqrt(3) * kv * lines[f"imax{side}"] / 1000], axis=1)
        mva, mw = ratings.where(ratings > 0, np.inf).min(axis=1), lines.dcset1.abs()
        room, reach = np.sqrt((mva**2 - mw**2).clip(lower=0)), lines[[f"minq{side}", f"maxq{side}"]]
        may_cut_power = (lines[f"pwf{side}"] != 1) & (reach.abs().max(axis=1) > room)
        is_beyond = np.where(holds, may_cut_power, mw / lines[f"acset{side}"].abs() > mva)
        lines["is_overloaded"] |= (mw > mva) | is_beyond
        room = room.where(holds, np.inf)
        lines[reach.columns] = reach.clip(0.0 - room, room, axis=0)


def _complete_transformers(case: Case) -> None:
    rows = case["transformer"]
    others = ["x2_3", "x3_1"]
    refuse("transformers that lack an impedance", rows.title[(rows.kbus != 0) & rows[others].isna().any(axis=1)])
    rows[others] = rows[others].fillna(0.0)
    for side, bus, pair in zip("123", ("ibus", "jbus", "kbus"), ("1_2", "2_3", "3_1"), strict=True):
        rows[f"sbase{pair}"] = rows[f"sbase{pair}"].fillna(case.base_mva)
        nominal = pd.Series(np.where(rows.cw == 2, case.of_buses("baskv", rows[bus]), 1.0)).fillna(1.0)
        for name, share in (("windv", 1.0), ("rma", 1.1), ("rmi", 0.9)):
            rows[name + side] = rows[name + side].fillna(share * nominal)
        lacks_ratio, is_used = rows[f"windv{side}"] <= 0, (rows.stat != 0) & (rows[bus] != 0)
        case.refuse(f"transformers whose WINDV{side} is not positive", rows[lacks_ratio & is_used])
        rows[f"windv{side}"] = rows[f"windv{side}"].mask(lacks_ratio, nominal)


def _fix_taps_without_a_range(case: Case) -> None:
    rows = case["transformer"]
    for side in "123":
        code, low, high = (rows[name + side] for name in ("cod", "rmi", "rma"))
        has_none = (high < low) | (code.abs().isin(MOVES_RATIO) & (low <= 0))
        case.remark("tap controls whose RMA and RMI are no range, left out", rows[has_none & (code > 0)])
        rows[f"cod{side}"] = code.mask(has_none, 0.0)
