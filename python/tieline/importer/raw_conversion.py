"""From a case to the model. PowSyBl converts the plain network, and all else is set from the records."""

from __future__ import annotations

from dataclasses import replace
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.controls import Converted
from tieline.importer.gauges import rate_switches
from tieline.importer.limits import outage_duration
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.powsybl.conversion import Loaded, convert
from tieline.importer.raw import SECTIONS, Raw
from tieline.importer.raw_case import ISOLATED_BUS, Case, rows_in
from tieline.importer.raw_controls import MOVES_ANGLE, MOVES_RATIO, complete_taps, complete_units
from tieline.importer.raw_fields import KIND_OF_SECTION, Field, fields_of_lines
from tieline.importer.raw_impedance_tables import correct_impedances
from tieline.importer.raw_nodes import Nodes
from tieline.importer.raw_shunts import add_switched_shunts, set_shunt_controls
from tieline.importer.refusal import BadInput, listed

LEAST_REACTANCE_PU = 1e-9
"""PowSyBl refuses a transformer with none. To the solver this is none."""
LONGEST_NAME = 200
PLAIN_REVISION = 35
WITHHELD = {
    "bus": "zone owner nvhi nvlo evhi evlo",
    "load": "",
    "fixed shunt": "",
    "generator": "ireg nreg rt xt gtap rmpct baslod wmod wpf",
    "branch": "",
    "transformer": "zcod " + " ".join(name + side for name in ("node", "vma", "vmi", "tab", "cnxa") for side in "123"),
    "two-terminal DC": "",
    "VSC DC": "vsreg1 vsreg2",
    "FACTS": "fcreg nreg",
}
"""The sections that PowSyBl gets, each with the fields that it sees at their defaults."""


def _written(value: Any) -> str:
    if isinstance(value, str):
        return "'{}'".format(value.replace("'", "\N{RIGHT SINGLE QUOTATION MARK}") or " ")
    return repr(value).removesuffix(".0")


def _column(rows: pd.DataFrame, field: Field) -> list[str]:
    if field.name not in rows:
        return [_written(field.default)] * len(rows)
    codes, values = pd.factorize(rows[field.name])
    return list(np.array(list(map(_written, values.tolist())), dtype=object)[codes])


def _plain_transformers(rows: pd.DataFrame) -> pd.DataFrame:
    """PowSyBl gives steps only to a winding with COD 3, or with COD 1, a positive CONT and no angle."""
    plain = {"stat": rows.stat.mask(rows.kbus != 0, 1.0)}
    plain |= {name: rows[name].mask(rows[name] == 0, LEAST_REACTANCE_PU) for name in ("x1_2", "x2_3", "x3_1")}
    for side in "123":
        code = rows[f"cod{side}"].abs()
        plain[f"cod{side}"] = 1.0 * code.isin(MOVES_RATIO) + 3.0 * code.isin(MOVES_ANGLE)
        plain[f"cont{side}"] = rows.ibus * code.isin(MOVES_RATIO)
        plain[f"ang{side}"] = rows[f"ang{side}"].mask(code.isin(MOVES_RATIO), 0.0)
    return rows.assign(**plain)


def _have_no_size(shunts: pd.DataFrame) -> pd.Series:
    return (shunts.gl == 0) & (shunts.bl == 0)


def plain_raw(case: Case) -> Raw:
    """The network without its substations and controls. Shunts get a size and units a setpoint, as PowSyBl needs."""
    shunts = case["fixshunt"].assign(bl=lambda rows: rows.bl.mask(_have_no_size(rows), 1.0))
    units = case["generator"].assign(vs=lambda rows: rows.vs.where(rows.vs > 0, 1.0))
    tables = case.tables | {
        "transformer": _plain_transformers(case["transformer"]),
        "fixshunt": shunts,
        "generator": units,
    }
    return as_raw(replace(case, tables=tables), WITHHELD)


def as_raw(case: Case, withheld: dict[str, str]) -> Raw:
    """Those sections, with every field written out."""
    sections: dict[str, list[str]] = {name: [] for name in SECTIONS}
    for section, fields in withheld.items():
        rows = case[kind := KIND_OF_SECTION[section]].drop(columns=fields.split())
        layout = fields_of_lines(kind, PLAIN_REVISION)
        shapes = [(rows, layout)]
        if kind == "transformer":
            short = [layout[0], layout[1][:3], layout[2], layout[3][:2]]
            shapes = [(rows[rows.kbus == 0], short), (rows[rows.kbus != 0], layout)]
        for part, lines in shapes:
            texts = [map(",".join, zip(*(_column(part, field) for field in line), strict=True)) for line in lines]
            sections[section] += [line for record in zip(*texts, strict=True) for line in record]
    return Raw(["0", repr(case.base_mva)], PLAIN_REVISION, sections, [])


def convert_case(case: Case, plain: Loaded, options: Options) -> Converted:
    model, windings = convert(plain, options).model, case.windings()
    model.remarks = []  # They are about what was withheld.
    _complete_buses(case, model)
    _complete_three_windings(windings[windings.kbus != 0], model)
    correct_impedances(case, model)
    _add_outage_ratings(case, model, options.outage_rating)
    empty = rows_in(model, "shunt", case["fixshunt"].title[_have_no_size(case["fixshunt"])])
    model["shunt_step"].loc[model["shunt_step"].shunt.isin(empty), "b_mvar"] = 0.0
    add_switched_shunts(case, model)
    nodes = Nodes(case, model)
    if len(nodes.switches):
        _rate_substation_switches(nodes.switches, model, options.outage_rating)
    _restate_ratings_in_mva(case, windings, model)
    set_shunt_controls(case, nodes, model)
    complete_taps(case, windings, nodes, model)
    complete_units(case, nodes, model)
    _shorten_names_of_places(model)
    model.detailed = nodes.are_detailed()
    model.remarks += case.remarks
    model.unmodelled_buses = frozenset(f"B{bus}" for bus in case.unmodelled_buses)
    return Converted(model, _estimated_dc_lines(case))


def _complete_buses(case: Case, model: Model) -> None:
    stated, buses = case["bus"], model["bus"]
    rows = rows_in(model, "bus", stated.title)
    buses.loc[rows, "area"] = stated.area.to_numpy(int)
    buses.loc[rows, "status"] = (stated.ide != ISOLATED_BUS).to_numpy()
    buses.loc[rows, ["vmin_pu", "vmax_pu"]] = stated[["nvlo", "nvhi"]].to_numpy()
    buses.loc[rows, "label"] = stated.name.to_numpy()


def _shorten_names_of_places(model: Model) -> None:
    """They are named by all their buses. No bus is in two, so the first ones tell them apart."""
    for table in ("substation", "voltage_level"):
        names = model[table].name
        shortened = names.str[: LONGEST_NAME - 4].str.replace(r"-\d*$", "-etc", regex=True)
        model[table]["name"] = names.where(names.str.len() <= LONGEST_NAME, shortened)


def _complete_three_windings(windings: pd.DataFrame, model: Model) -> None:
    """A star point is in its first winding's area."""
    rows, branches, buses = rows_in(model, "branch", windings.title), model["branch"], model["bus"]
    branches.loc[rows, "status"] = windings.stat.to_numpy(bool)
    first = branches.loc[rows].drop_duplicates("to_bus")
    buses.loc[first.to_bus, "area"] = buses.area.to_numpy()[first.from_bus]


def _estimated_dc_lines(case: Case) -> list[str]:
    """PowSyBl takes a converter's Q from its largest angle, and of its losses only ALOSS."""
    lossy = case["vscdc"][case["vscdc"].filter(regex="rdc|loss").any(axis=1)]
    names = (name for rows in (case["twotermdc"], lossy) for name in rows.name[(rows.mdc != 0) & rows.is_own])
    overloaded = case["vscdc"].query("is_overloaded and mdc != 0 and is_own").name
    return [
        *listed("DC lines whose losses and reactive power are only estimated", names),
        *listed("DC lines whose orders SMAX or IMAX would cut back", overloaded),
    ]


def _amperes(mva: pd.Series, kv: Any) -> Any:
    return 1000 * mva.to_numpy() / (np.sqrt(3) * np.asarray(kv))


def _restate_ratings_in_mva(case: Case, windings: pd.DataFrame, model: Model) -> None:
    """PowSyBl makes currents of them all, whatever the file declares."""
    kv = model["bus"].base_kv.to_numpy()

    def restate(limits: pd.DataFrame, buses: Any, in_mva: Any) -> None:
        limits["value"] = np.where(in_mva, (limits.value * np.sqrt(3) * kv[buses] / 1000).round(9), limits.value)
        limits["unit"] = limits.unit.mask(np.broadcast_to(in_mva, len(limits)), "MVA")

    if model.count("limit"):
        limits = model["limit"]
        branches, is_winding = (
            model["branch"].iloc[limits.branch],
            limits.branch.isin(rows_in(model, "branch", windings.title)),
        )
        in_mva = np.where(is_winding, case.rates_transformers_in_mva, case.rates_lines_in_mva)
        restate(limits, np.where(limits.end == "from", branches.from_bus, branches.to_bus), in_mva)
    if model.count("switch_limit"):
        limits = model["switch_limit"]
        restate(limits, model["switch"].from_bus.to_numpy()[limits.switch], case.rates_lines_in_mva)


def _rate_substation_switches(switches: pd.DataFrame, model: Model, outage_rating: int) -> None:
    for which in dict.fromkeys((outage_rating, 1)):
        rated = switches.assign(mva=switches[f"rate{which}"]).query("mva > 0")
        rated["duration_s"] = np.inf if which == 1 else outage_duration(rated.mva, rated.rate1)
        inner, outer = rated[rated.is_inner], rated[~rated.is_inner]
        amperes = _amperes(inner.mva, inner.from_kv)
        rate_switches(model, rows_in(model, "switch", inner.title), amperes, inner.duration_s.to_numpy())
        for end in ("from", "to"):
            rows, amperes = rows_in(model, "branch", outer.title), _amperes(outer.mva, outer[f"{end}_kv"])
            model.add("limit", branch=rows, end=end, unit="A", value=amperes, duration_s=outer.duration_s)


def _add_outage_ratings(case: Case, model: Model, which: int) -> None:
    """As currents at the nominal voltage, like the first rating."""
    rated = case.ratings()
    if which == 1:
        higher = rated[np.maximum(rated.rate2, rated.rate3) > rated.rate1]
        case.remark("branches with higher ratings than the first, left out without --outage-rating", higher)
        return
    if which > 3 and case.revision < 34:
        raise BadInput(f"it has three ratings, and --outage-rating is {which}")
    rated, branches = rated[rated[f"rate{which}"] > 0], model["branch"]
    rows = rows_in(model, "branch", rated.title)
    duration_s = outage_duration(rated[f"rate{which}"], rated.rate1)
    for end in ("from", "to"):
        has_end = (end == "from") | (branches.transformer.to_numpy()[rows] < 0)
        kv = model["bus"].base_kv.to_numpy()[branches[f"{end}_bus"].to_numpy()[rows]]
        amperes = _amperes(rated[f"rate{which}"], kv)
        model.add(
            "limit", branch=rows[has_end], end=end, unit="A", value=amperes[has_end], duration_s=duration_s[has_end]
        )
