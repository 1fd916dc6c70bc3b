"""From a case to the model. PowSyBl converts the plain network, and all else is set from the records."""

from __future__ import annotations

from dataclasses import replace
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.controls import Converted
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.powsybl.conversion import Loaded, convert
from tieline.importer.raw import SECTIONS, Raw
from tieline.importer.raw_case import ISOLATED_BUS, RATES, Case, rows_in
from tieline.importer.raw_controls import MOVES_ANGLE, MOVES_RATIO, complete_taps, complete_units
from tieline.importer.raw_fields import KIND_OF_SECTION, Field, fields_of_lines
from tieline.importer.raw_nodes import Nodes
from tieline.importer.raw_shunts import add_switched_shunts, set_shunt_controls
from tieline.importer.refusal import BadInput, listed

AFTER_AN_OUTAGE_S = 600.0
PLAIN_REVISION = 35
WITHHELD = {
    "bus": "zone owner nvhi nvlo evhi evlo",
    "load": "",
    "fixed shunt": "",
    "generator": "ireg nreg rt xt gtap rmpct baslod wmod wpf",
    "branch": "",
    "transformer": " ".join(name + side for name in ("node", "vma", "vmi", "tab", "cnxa") for side in "123"),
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
    for side in "123":
        code = rows[f"cod{side}"].abs()
        plain[f"cod{side}"] = 1.0 * code.isin(MOVES_RATIO) + 3.0 * code.isin(MOVES_ANGLE)
        plain[f"cont{side}"] = rows.ibus * code.isin(MOVES_RATIO)
        plain[f"ang{side}"] = rows[f"ang{side}"].mask(code.isin(MOVES_RATIO), 0.0)
    return rows.assign(**plain)


def plain_raw(case: Case) -> Raw:
    """The network without its substations and controls."""
    tables = case.tables | {"transformer": _plain_transformers(case["transformer"])}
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
    _add_outage_ratings(case, windings, model, options.outage_rating)
    add_switched_shunts(case, model)
    nodes = Nodes(case, model)
    set_shunt_controls(case, nodes, model)
    complete_taps(case, windings, nodes, model)
    complete_units(case, nodes, model)
    model.detailed = nodes.are_detailed()
    model.remarks += case.remarks
    return Converted(model, _estimated_dc_lines(case))


def _complete_buses(case: Case, model: Model) -> None:
    stated, buses = case["bus"], model["bus"]
    rows = rows_in(model, "bus", stated.title)
    buses.loc[rows, "area"] = stated.area.to_numpy(int)
    buses.loc[rows, "status"] = (stated.ide != ISOLATED_BUS).to_numpy()
    buses.loc[rows, ["vmin_pu", "vmax_pu"]] = stated[["nvlo", "nvhi"]].to_numpy()
    buses.loc[rows, "label"] = stated.name.to_numpy()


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
    return listed("DC lines whose losses and reactive power are only estimated", names)


def _add_outage_ratings(case: Case, windings: pd.DataFrame, model: Model, which: int) -> None:
    """As currents at the nominal voltage, like the first rating."""
    rated = pd.concat([rows[["title", "is_own", *RATES]] for rows in (case["acline"], windings)], ignore_index=True)
    if which == 1:
        higher = rated[np.maximum(rated.rate2, rated.rate3) > rated.rate1]
        case.remark("branches with higher ratings than the first, left out without --outage-rating", higher)
        return
    if which > 3 and case.revision < 34:
        raise BadInput(f"it has three ratings, and --outage-rating is {which}")
    rated, branches = rated[rated[f"rate{which}"] > 0], model["branch"]
    rows = rows_in(model, "branch", rated.title)
    for end in ("from", "to"):
        has_end = (end == "from") | (branches.transformer.to_numpy()[rows] < 0)
        kv = model["bus"].base_kv.to_numpy()[branches[f"{end}_bus"].to_numpy()[rows]]
        amperes = 1000 * rated[f"rate{which}"].to_numpy() / (np.sqrt(3) * kv)
        model.add(
            "limit", branch=rows[has_end], end=end, unit="A", value=amperes[has_end], duration_s=AFTER_AN_OUTAGE_S
        )
