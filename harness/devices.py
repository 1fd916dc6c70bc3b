"""A named model without switches or limits at the ends, as `tieline synth` writes one, and what its devices do."""

from __future__ import annotations

import csv
import io
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from harness.case import Case, Outage, read_case

Row = dict[str, Any]
"""Without its empty cells. Those that are numbers are floats."""
Device = tuple[str, int]
"""A table and a number."""
Positions = Mapping[Device, int | None]
"""Of the taps and shunts that have moved, and None for each scheme that has fired."""

FIELDS = {"p": "p_mw", "q": "q_mvar", "status": "status"}
UNJUDGED = ("switch", "limit", "transformer", "curve", "tie", "dc_terminal")


def tables_of(model: Path) -> dict[str, list[dict[str, str]]]:
    _, *parts = re.split(r"^\[(\w+)\]\n", model.read_text(), flags=re.M)
    return {name: list(csv.DictReader(io.StringIO(rows))) for name, rows in zip(parts[::2], parts[1::2], strict=True)}


def _typed(cell: str) -> float | str:
    try:
        return float(cell)
    except ValueError:
        return cell


def _operated(action: Row, present: float, least: float, most: float) -> float:
    value: float = action["value"]
    wanted = {"add": present + value, "scale": present * value}.get(action.get("operation", ""))
    return value if wanted is None else min(max(wanted, min(least, present)), max(most, present))


@dataclass(frozen=True)
class NamedCase:
    network: Case
    """Without the loads and shunts that have rows of their own, and before any tap position."""
    rows: Mapping[Device, Row]
    """The loads, shunts, taps and schemes."""
    parts: Mapping[Device, list[Row]]
    """Their steps or actions."""

    def with_snapshot(self, text: str) -> NamedCase:
        rows = dict(self.rows)
        for number, field, value in re.findall(r"(?m)^load,(\d+),(\w+),(.*)", text):
            rows["load", int(number)] = rows["load", int(number)] | {FIELDS[field]: float(value)}
        return NamedCase(self.network.with_snapshot(_without_loads(text)), rows, self.parts)

    def with_centers(self, files: Mapping[int, str]) -> NamedCase:
        network = self.network.with_centers({area: _without_loads(text) for area, text in files.items()})
        return replace(self.with_snapshot("\n".join(files.values())), network=network)

    def has_trigger(self, scheme: int) -> bool:
        return bool({"watched_bus", "watched_branch"} & self.rows["scheme", scheme].keys())

    def step(self, device: Device, position: float) -> Row:
        return next((step for step in self.parts.get(device, []) if step["position"] == position), {})

    def after(self, outage: Outage, positions: Positions) -> Case:
        """Its buses and branches. The schemes that the outage lists fire too, unless they have a trigger."""
        case, rows = self.network.with_snapshot(""), dict(self.rows)
        fired = [number for kind, number in outage if kind == "scheme" and not self.has_trigger(number)]
        for scheme in dict.fromkeys(fired + [number for kind, number in positions if kind == "scheme"]):
            for action in self.parts["scheme", scheme]:
                table, number, field = action["table"], int(action["element"]), action["field"]
                if table == "load":
                    load = rows[table, number]
                    least = 0 if field == "p" and action.get("operation") == "add" else -np.inf
                    rows[table, number] = load | {
                        FIELDS[field]: _operated(action, load.get(FIELDS[field], 0), least, np.inf)
                    }
                else:
                    column = getattr(case, table)[field]
                    limits = (
                        (case.gen["pmin"][number - 1], case.gen["pmax"][number - 1])
                        if field == "pg"
                        else (-np.inf, np.inf)
                    )
                    column[number - 1] = _operated(action, column[number - 1], *limits)
        case.bus.update({name: np.zeros(len(case.bus["pd"])) for name in ("p_current", "q_current")})
        at = {number: position for position, number in enumerate(case.bus["number"].tolist())}
        for device, row in rows.items():
            position = positions.get(device)
            step = (
                self.step(device, row.get("position", 0) if position is None else position)
                if device[0] in ("tap", "shunt")
                else {}
            )
            if device[0] == "tap":
                _apply_tap(case, int(row["branch"]) - 1, step)
            elif device[0] != "scheme" and row.get("status", 1) and device not in outage:
                for column, value in _load_parts(row) if device[0] == "load" else _shunt_parts(row, step):
                    case.bus[column][at[row["bus"]]] += value
        return case.without([each for each in outage if each not in rows])


def _without_loads(text: str) -> str:
    return re.sub(r"(?m)^load,.*\n", "", text)


def _apply_tap(case: Case, branch: int, step: Row) -> None:
    case.branch["tap"][branch] = (case.branch["tap"][branch] or 1) * step.get("ratio", 1)
    case.branch["shift"][branch] += step.get("shift_deg", 0)
    for name in "rxb":
        case.branch[name][branch] *= step.get(f"{name}_factor", 1)


def _shunt_parts(shunt: Row, step: Row) -> Iterable[tuple[str, float]]:
    return ((column, shunt.get(name, 0) + step.get(name, 0)) for column, name in (("gs", "g_mw"), ("bs", "b_mvar")))


def _load_parts(load: Row) -> Iterable[tuple[str, float]]:
    for letter, power, admittance, sign in (
        ("p", load.get("p_mw", 0), "gs", 1),
        ("q", load.get("q_mvar", 0), "bs", -1),
    ):
        current, impedance = load.get(f"{letter}_current", 0), load.get(f"{letter}_impedance", 0)
        yield f"{letter}d", power * (1 - current - impedance)
        yield f"{letter}_current", power * current
        yield admittance, sign * power * impedance


def read_named_case(study: Path) -> NamedCase:
    """The study's view gives what no device changes. Its rows must have their default numbers."""
    tables = {
        name: [{column: _typed(cell) for column, cell in row.items() if cell} for row in rows]
        for name, rows in tables_of(study / "case.csv").items()
    }
    if unjudged := [name for name in UNJUDGED if tables.get(name)]:
        raise ValueError(f"the check cannot judge {study}, which has the tables {', '.join(unjudged)}")
    view = read_case(study / "case.m")

    def take(table: str, default: float, **columns: str) -> None:
        for ours, theirs in columns.items():
            getattr(view, table)[ours] = np.array([row.get(theirs, default) for row in tables[table]], float)

    take("bus", 0, pd="pd_mw", qd="qd_mvar", gs="gs_mw", bs="bs_mvar")
    take("gen", 0, regulated_bus="regulated_bus", slope="slope_pu", compensator="compensator")
    take("gen", 1, vg="vg_pu")
    take("branch", 0, shift="shift_deg", r="r_pu", x="x_pu", b="b_pu")
    take("branch", 1, tap="tap")
    parts = defaultdict(list)
    for table, owner in (("tap_step", "tap"), ("shunt_step", "shunt"), ("action", "scheme")):
        for row in tables.get(table, []):
            parts[owner, int(row[owner])].append(row)
    devices = ("load", "shunt", "tap", "scheme")
    return NamedCase(
        view,
        {(table, number): row for table in devices for number, row in enumerate(tables.get(table, []), 1)},
        dict(parts),
    )
