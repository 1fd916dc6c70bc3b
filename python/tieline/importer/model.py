"""A network as the tables of Tieline's named model, and their text."""

from __future__ import annotations

from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

import numpy as np
import pandas as pd

BASE_MVA = 100.0
NONE = -1
"""A reference to no row."""

REFERENCES = {
    "substation": "substation",
    "voltage_level": "voltage_level",
    "bus": "bus",
    "from_bus": "bus",
    "to_bus": "bus",
    "regulated_bus": "bus",
    "switch": "switch",
    "shunt": "shunt",
    "gen": "gen",
    "dc_line": "dc_terminal",
    "branch": "branch",
    "transformer": "transformer",
    "scheme": "scheme",
    "watched_branch": "branch",
}
"""By column, the table that it refers to."""
LOOSE = ("regulated_bus", "transformer", "dc_line")
"""References that a row can do without."""

OPTIONAL_COLUMNS: dict[str, dict[str, Any]] = {
    "bus": {"bay": False, "by_output": False},
    "gen": {"converter": False, "dc_end": False, "dc_line": NONE, "plant": 0, "pool": 0},
    "shunt": {"between_steps": False},
    "limit": {"outages_only": False},
    "action": {"past_limits": False},
}
"""Columns with their defaults. They are written only where used, so that a new one changes no model's version."""

POOLED = {"pmin_mw": "pooled_pmin_mw", "pmax_mw": "pooled_pmax_mw"}
"""For a unit's present range, its lasting part of its pool's. The center is told that, and divides the pool itself."""
AFTER_AN_OUTAGE_S = 600.0
"""An outage is judged by the highest limit that may last this long."""
OUTAGES_ONLY = -AFTER_AN_OUTAGE_S
"""In place of a limit's duration: it holds after an outage though others are higher, and not in the base case."""
FAR_SHUNT = ["far_g_pu", "far_b_pu"]
"""Columns of ties, which only some models have."""

SUPPLY = {"vm_pu": 0.0, "pmin_mw": -np.inf, "pmax_mw": np.inf}
"""Columns of ties that say what the network behind can give, with their defaults."""

LABEL_LENGTH = 50  # In letters of up to four bytes.


def written_label(label: str) -> str:
    return " ".join(label.split())[:LABEL_LENGTH]


@dataclass
class Model:
    """Columns are as in the text, with these differences: a reference is a row's position, no table has `number`, a
    tie is a branch that has a `boundary` and no `to_bus`, and a DC line's terminals are two rows in succession."""

    tables: dict[str, pd.DataFrame] = field(default_factory=dict)
    remarks: list[str] = field(default_factory=list)
    """What the file has and the model lacks."""
    time: datetime | None = None
    """When the state was measured, if the format says."""
    detailed: Any = None
    """By bus, whether the breakers around it are among the switches."""
    outage_ids: dict[str, str] = field(default_factory=dict)
    """By unit, the ID of its outage in the default list, where its own name would mislead."""
    joined_halves: dict[str, str] = field(default_factory=dict)
    """By the file's name for each half of a line through a boundary point, the branch that both became."""
    own_area: int | None = None
    """The only one that will be kept, if any."""
    fixed_ties: tuple[str, ...] = ()
    """The closed ties whose flow comes from the file's voltages, since the charter does not pair them."""
    far_ratios: dict[str, complex] = field(default_factory=dict)
    """By tie, the ratio of the neighbour's half. This half's impedance may follow it."""
    external_grids: frozenset[str] = frozenset()
    """The units that stand for a whole network."""
    unsolved_buses: frozenset[str] = frozenset()
    """Those that the file's solution leaves out."""
    unsolved_ties: tuple[str, ...] = ()
    """The live ties to other areas whose flow needs voltages that the file lacks, or that do not balance."""
    mismatches: frozenset[str] = frozenset()
    """The loads that stand for an estimator's mismatches, until those are moved to their buses."""
    unmodelled_buses: frozenset[str] = frozenset()
    """Those of other areas at which equipment is left out, so that they need not balance."""
    abroad: frozenset[str] = frozenset()
    """The names of the file's equipment that lies beyond `own_area`."""
    gauges: int = 0
    """So many of the last branches only bear the limits of switches."""
    ready: frozenset[str] = frozenset()
    """Devices that are off only by their node's `bay` or `by_output`. Their `status` here says whether they run now."""

    def __getitem__(self, table: str) -> pd.DataFrame:
        return self.tables[table]

    def count(self, table: str) -> int:
        return len(self.tables.get(table, ()))

    def stated(self, table: str) -> pd.DataFrame:
        """As the center is told it, with what is ready in service."""
        rows = self[table]
        if table == "gen":
            lasting = {now: rows[now].where(rows.pool == 0, rows[part]) for now, part in POOLED.items()}
            rows = rows.assign(**lasting).drop(columns=list(POOLED.values()))
        if self.ready and table in ("load", "shunt", "gen", "dc_terminal"):
            return rows.assign(status=rows.status.astype(bool) | rows.name.isin(self.ready))
        return rows

    def add(self, table: str, /, **columns: Any) -> Any:
        """Appends rows and gives their positions. Each call for a table names the same columns, or all but floats."""
        plain = {key: value.to_numpy() if hasattr(value, "to_numpy") else value for key, value in columns.items()}
        rows, start = pd.DataFrame(plain), self.count(table)
        if start == 0:
            self.tables[table] = rows
        elif len(rows):
            self.tables[table] = pd.concat([self[table], rows], ignore_index=True)
        return np.arange(start, start + len(rows))

    def names(self) -> set[str]:
        return {name for rows in self.tables.values() for name in rows.get("name", ())}

    def is_own(self, *buses: Any) -> Any:
        """By element, whether any of its buses will be kept. A neighbour's equipment gets no file refused."""
        areas = np.append(self["bus"].area, self.own_area or 0)[np.array(buses, int)]
        return (areas == self.own_area).any(axis=0) | (self.own_area is None)

    def references(self, table: str) -> dict[str, str]:
        """A branch's `tap` is its ratio."""
        known = REFERENCES | ({"tap": "tap"} if table == "tap_step" else {})
        return {column: known[column] for column in self[table] if column in known}

    def keep(self, table: str, kept: Any) -> None:
        """Drops the other rows, and all that belongs to them."""
        kept = np.asarray(kept, dtype=bool)
        self.tables[table] = self[table][kept].reset_index(drop=True)
        moved = np.append(np.where(kept, np.cumsum(kept) - 1, NONE), NONE)
        for other in self.tables:
            orphans = np.zeros(self.count(other), bool)
            for column, target in self.references(other).items():
                if target == table:
                    before = self[other][column].to_numpy(int)
                    self[other][column] = moved[before]
                    orphans |= (before != NONE) & (moved[before] == NONE) & (column not in LOOSE)
            if orphans.any():
                self.keep(other, ~orphans)

    def numbers(self, table: str) -> Any:
        """A name that is a whole number is its row's number too, so that a reference has one meaning."""
        if table == "dc_terminal":
            return np.repeat(_numbers(self[table].name[::2].tolist()), 2)
        return _numbers(self[table].name.tolist()) if "name" in self[table] else np.arange(1, self.count(table) + 1)

    def text(self) -> str:
        numbers = {table: self.numbers(table) for table in self.tables}
        written = {}
        for table in self.tables:
            rows = self.stated(table)
            if table == "limit":
                rows = rows.assign(outages_only=rows.duration_s == OUTAGES_ONLY, duration_s=rows.duration_s.abs())
            columns = {name: rows[name].astype(int) for name in rows.select_dtypes(bool)}
            for name, target in self.references(table).items():
                known = np.append(numbers.get(target, []), 0).astype(int)
                columns[name] = pd.arrays.IntegerArray(known[rows[name].to_numpy(int)], (rows[name] == NONE).to_numpy())
            if "label" in rows:
                columns["label"] = list(map(written_label, rows.label))
            optional = rows.columns.intersection(list(OPTIONAL_COLUMNS.get(table, ())))
            unused = [name for name in optional if not columns.get(name, rows[name]).any()]
            written[table] = rows.assign(**columns).drop(columns=unused)
            if "name" in rows:
                written[table] = written[table].assign(number=numbers[table]).sort_values("number", kind="stable")
        written["branch"], written["tie"] = _part_ties(written["branch"])
        tables = "".join(f"[{table}]\n{rows.to_csv(index=False)}" for table, rows in written.items() if len(rows))
        return f"tieline model,1\nbase_mva,{BASE_MVA:g}\n{tables}[end]\n"


def _numbers(names: list[str]) -> Any:
    own = np.array([int(name) if name.isdecimal() and len(name) < 10 else 0 for name in names], dtype=int)
    if (repeats := pd.Series(own).duplicated(keep=False).to_numpy() & (own != 0)).any():
        own[repeats] *= [names[row] == str(own[row]) for row in np.flatnonzero(repeats)]  # 7 has it, and 007 does not.
    others = own == 0
    own[others] = own.max(initial=0) + 1 + np.arange(others.sum())
    return own


def _part_ties(branches: pd.DataFrame) -> tuple[pd.DataFrame, pd.DataFrame]:
    if "boundary" not in branches:
        return branches, branches[:0]
    is_tie = branches.boundary.notna()
    inner = branches[~is_tie].drop(
        columns=["boundary", "former_boundary", "base_kv", "p_mw", "q_mvar", *SUPPLY, *FAR_SHUNT], errors="ignore"
    )
    ties = branches[is_tie].rename(columns={"from_bus": "bus"})
    unused = [column for column, default in SUPPLY.items() if column in ties and (ties[column] == default).all()]
    return inner, ties.drop(columns=["to_bus", "transformer", *unused])
