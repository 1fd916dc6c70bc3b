"""A PSS/E case as tables, with the same columns whatever its revision."""

from __future__ import annotations

import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.model import NONE, Model
from tieline.importer.refusal import listed, refuse

TITLES = {
    "bus": "B{ibus}",
    "load": "B{ibus}-L{loadid}",
    "fixshunt": "B{ibus}-SH{shntid}",
    "swshunt": "B{ibus}-SwSH{shntid}",
    "generator": "B{ibus}-G{machid}",
    "acline": "L-{ibus}-{jbus}-{ckt}",
    "sysswd": "L-{ibus}-{jbus}-{ckt}",
    "transformer": "T-{ibus}-{jbus}-{ckt}",
    "twotermdc": "TwoTerminalDc-{name}",
    "vscdc": "VscDcTransmissionLine-{name}",
    "facts": "FactsDevice-{name}",
    "msline": "{ibus}-{jbus}-{mslid}",
    "indmach": "{ibus}-{imid}",
    "subnode": "node {inode} of substation {isub}",
    **dict.fromkeys(("droop", "ntermdcconv", "gne", "interface"), "{name}"),
}
"""A record's name in the model, but for blanks, or else in messages."""
THREE_WINDINGS = "T-{ibus}-{jbus}-{kbus}-{ckt}"
BUS_FIELDS = ["ibus", "jbus", "kbus", "ipr", "ipi", "ibus1", "ibus2", "ib", "bus1", "bus2"]
RATES = [f"rate{index}" for index in range(1, 13)]
LOAD_BUS, PLANT_BUS, SWING_BUS, ISOLATED_BUS = 1, 2, 3, 4


def key_of(name: str) -> str:
    return name.replace(" ", "")


def titles_of(rows: pd.DataFrame, form: str) -> Any:
    columns = [rows[name] for name in re.findall(r"{(\w+)}", form)]
    values = (map(str.strip, each) if each.dtype == object else each.astype(int).tolist() for each in columns)
    return np.array(list(map(re.sub(r"{\w+}", "{}", form).format, *values)), dtype=object)


def rows_in(model: Model, table: str, titles: Iterable[str]) -> Any:
    row_of, wanted = {key_of(name): row for row, name in enumerate(model[table].name)}, np.array(list(titles), object)
    rows = np.array([row_of.get(key_of(title), NONE) for title in wanted], dtype=int)
    refuse("records that PowSyBl has passed over", wanted[rows == NONE])
    return rows


@dataclass
class Case:
    """The tables of `raw_fields`. Those in TITLES also have `title`, and `is_own` for what touches the center."""

    revision: int
    base_mva: float
    tables: dict[str, pd.DataFrame]
    area: int | None
    remarks: list[str] = field(default_factory=list)
    nodes: dict[int, list[str]] = field(default_factory=dict)
    """By bus, the names of the nodes that it has become in the model."""
    unmodelled_buses: set[int] = field(default_factory=set)
    """The neighbours' that have equipment which would be refused."""
    impedance_factors: dict[str, complex] = field(default_factory=dict)
    """By winding, from its correction table."""
    is_rawx: bool = False
    rates_transformers_in_mva: bool = True
    """XFRRAT. Otherwise a rating is a current, stated as the MVA that it makes at the nominal voltage."""
    rates_lines_in_mva: bool = False
    """NXFRAT, which covers switches too."""

    def __getitem__(self, kind: str) -> pd.DataFrame:
        return self.tables[kind]

    def of_buses(self, column: str, numbers: Any) -> Any:
        """NaN for a bus that the case lacks."""
        return pd.Series(self["bus"][column].to_numpy(), self["bus"].ibus).reindex(numbers).to_numpy()

    def name_records(self, kind: str) -> None:
        rows = self[kind]
        rows["title"] = titles_of(rows, TITLES[kind])
        if kind == "transformer":
            rows.loc[rows.kbus != 0, "title"] = titles_of(rows[rows.kbus != 0], THREE_WINDINGS)
        ends = [self.of_buses("area", rows[end]) == self.area for end in BUS_FIELDS if end in rows]
        rows["is_own"] = np.any(ends, axis=0) if ends and self.area is not None else True

    def keep(self, kind: str, kept: Any) -> None:
        self.tables[kind] = self[kind][kept].reset_index(drop=True)

    def remark(self, what: str, rows: pd.DataFrame) -> None:
        self.remarks += listed(what, rows.title[rows.is_own])

    def refuse(self, what: str, rows: pd.DataFrame) -> None:
        """A neighbour's equipment is no part of the model, and so no reason."""
        refuse(what, rows.title[rows.is_own])
        self.unmodelled_buses.update(rows.filter(BUS_FIELDS).to_numpy(int).ravel().tolist())

    def ratings(self) -> pd.DataFrame:
        """A row for each line and each winding."""
        rated = self["acline"], self.windings()
        return pd.concat([rows[["title", "is_own", *RATES]] for rows in rated], ignore_index=True)

    def windings(self) -> pd.DataFrame:
        """A row for each branch of a transformer. Columns lose the winding's number."""
        parts, whole = [], self["transformer"]
        for side, bus, open_status in ((1, "ibus", 4), (2, "jbus", 2), (3, "kbus", 3)):
            rows = whole if side == 1 else whole[whole.kbus != 0]
            fields = "ang", "cod", "cont", "node", "rma", "rmi", "vma", "vmi", "ntp", "cnxa"
            names = {f"{name}{side}": name for name in fields} | {f"wdg{side}{rate}": rate for rate in RATES}
            part = rows[[*names, "kbus", "is_own"]].rename(columns=names)
            title = rows.title.where(rows.kbus == 0, rows.title + f" winding {side}")
            parts.append(part.assign(ibus=rows[bus], title=title, stat=~rows.stat.isin([0, open_status])))
        return pd.concat(parts, ignore_index=True)
