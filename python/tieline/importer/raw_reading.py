"""Reads RAW and RAWX into a case, by the table of fields."""

from __future__ import annotations

import json
import math
from collections.abc import Iterator, Sequence
from itertools import zip_longest
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.raw import Raw, Record, fields_of, number_in, title_of
from tieline.importer.raw_case import Case
from tieline.importer.raw_fields import HARMLESS_TABLES, KIND_OF_SECTION, LAYOUTS, Field, fields_of_lines, fields_read
from tieline.importer.refusal import BadInput, listed

Columns = dict[str, Sequence[str]]
QUOTES = "'", '"'
STRIPPED_REVISION = 34
"""Its names, like those of RAWX, have no leading blanks. Charters and lists hold the others' with theirs."""


def _value(field: Field, text: str, keeps_blanks: bool) -> float | str:
    if isinstance(field.default, str):
        if text.startswith(QUOTES):
            if len(text) < 2 or text[-1] != text[0]:
                raise ValueError
            text = text[1:-1]
        return (text.rstrip() if keeps_blanks else text.strip()) or field.default
    if not text and field.default is not None:
        return field.default
    if not math.isfinite(number := float(text)):
        raise ValueError
    return number


def _table(kind: str, columns: Columns, keeps_blanks: bool = False) -> pd.DataFrame:
    count, table = max(map(len, columns.values()), default=0), {}
    for field in fields_read(kind):
        codes, texts = pd.factorize(np.array(columns.get(field.name, [""] * count), dtype=object))
        values = []
        for text in texts:
            try:
                values.append(_value(field, text, keeps_blanks))
            except ValueError:
                row = int(np.argmax(codes == len(values)))
                start = title_of([column[row] for column in columns.values()], 3)
                fault = f"has {text} for" if text else "lacks"
                raise BadInput(
                    f"the {kind} record that starts with {start} {fault} its {field.name.upper()}. "
                    "It is damaged, or a section before it is missing"
                ) from None
        table[field.name] = np.array(values, dtype=object if isinstance(field.default, str) else float)[codes]
    if "ckt" in table:
        table["stated_ckt"] = np.array(columns.get("ckt", [""] * count), dtype=object)
    return pd.DataFrame(table)


def _columns(kind: str, revision: int, records: list[list[Record]]) -> Columns:
    """Each record is a list of lines."""
    columns: Columns = {}
    for fields, lines in zip(fields_of_lines(kind, revision), zip_longest(*records, fillvalue=()), strict=False):
        columns.update(zip((field.name for field in fields), zip_longest(*lines, fillvalue=""), strict=False))
    return columns


def _correction_points(raw: Raw) -> Iterator[Record]:
    """From revision 34 a factor is complex, and a table goes on until a point of zeros."""
    width, rest = 3 if raw.revision >= 34 else 2, []
    for record in raw.records("impedance correction"):
        rest += record
        points = [rest[start : start + width] for start in range(1, len(rest) - width + 1, width)]
        if width == 2 or (points and not any(number_in(points[-1], index) for index in range(width))):
            yield from ([rest[0], *point] for point in points)
            rest = []


def _terminals_of_the_unmodelled(raw: Raw) -> Iterator[tuple[str, Record]]:
    lines = raw.records("multi-terminal DC")
    for index, line in enumerate(lines):
        if line[0].startswith(QUOTES):
            converters = lines[index + 1 : index + 1 + int(number_in(line, 1))]
            yield from (("ntermdcconv", [line[0], converter[0]]) for converter in converters)
    for line in raw.records("GNE"):
        if line[0].startswith(QUOTES) and len(line) > 3 and line[2].isdigit():
            yield from (("gne", [line[0], bus]) for bus in line[3 : 3 + int(line[2])])


def _substation_records(raw: Raw) -> Iterator[tuple[str, Record]]:
    parts = [[fields_of(line) for line in part] for part in raw.substations]
    for start in range(0, len(parts), 3):
        if not any(block := parts[start : start + 3]):
            continue
        if len(block) < 3 or not block[0]:
            raise BadInput("a substation lacks the end of its nodes, switching devices or terminals")
        [station, *nodes], switches, terminals = block
        yield "sub", station
        yield from (("subnode", [station[0], *node]) for node in nodes)
        yield from (("subswd", [station[0], *switch]) for switch in switches)
        for terminal in terminals:  # It has only as many further buses as its equipment does.
            at = 3 + {"B": 1, "2": 1, "3": 2}.get(title_of(terminal[2:], 1).upper(), 0)
            yield "subterm", [station[0], *terminal[:at], *[""] * (5 - at), *terminal[at:][-1:]]


def _units_of_ratings(heading: Record) -> dict[str, Any]:
    """A file that does not say has PSS/E's defaults."""
    return {
        "rates_transformers_in_mva": number_in(heading, 3, 0) <= 0,
        "rates_lines_in_mva": number_in(heading, 4, 1) <= 0,
    }


def case_of_raw(text: str, area: int | None) -> Case:
    raw = Raw.of(text)
    loose: dict[str, list[list[Record]]] = {kind: [] for kind in LAYOUTS if kind not in KIND_OF_SECTION.values()}
    tables, keeps_blanks = {}, raw.revision != STRIPPED_REVISION
    for section, kind in KIND_OF_SECTION.items():
        if kind == "transformer":
            records = [lines for _, lines in raw.transformers()]
        else:
            lines, height = raw.records(section), len(fields_of_lines(kind))
            records = [lines[start : start + height] for start in range(0, len(lines), height)]
        for first, *_ in records if raw.revision == 36 else ():  # Some writers leave these fields out.
            if kind == "acline" and len(first) % 2 == 0:
                first.insert(24, "")
            if kind == "ratingset" and len(first) > 1 and first[1] and not first[1].startswith(QUOTES):
                first.insert(1, "")
        tables[kind] = _table(kind, _columns(kind, raw.revision, records), keeps_blanks)
    loose["impcor"] = [[point] for point in _correction_points(raw)]
    for kind, record in (*_terminals_of_the_unmodelled(raw), *_substation_records(raw)):
        loose[kind].append([record])
    tables |= {
        kind: _table(kind, _columns(kind, raw.revision, records), keeps_blanks) for kind, records in loose.items()
    }
    return Case(raw.revision, number_in(raw.heading, 1, 100), tables, area, **_units_of_ratings(raw.heading))


def _columns_of_rawx(name: str, table: Any) -> Columns:
    def text_of(value: object) -> str:
        return "" if value in (None, "") else f"'{value}'" if isinstance(value, str) else str(value)

    if not (isinstance(table, dict) and all(isinstance(table.get(part, []), list) for part in ("fields", "data"))):
        raise BadInput(f"its table {name} lacks a list of fields or of data")
    data = table.get("data", [])
    rows = data if all(isinstance(row, list) for row in data) else [data]
    columns = zip(table.get("fields", []), zip_longest(*rows), strict=False)
    return {str(field).lower(): list(map(text_of, column)) for field, column in columns}


def case_of_rawx(text: str, area: int | None) -> Case:
    if not isinstance(network := json.loads(text).get("network"), dict):
        raise BadInput("it has no network")
    stated = {name.lower(): _columns_of_rawx(name, table) for name, table in network.items()}
    heading = [stated.get("caseid", {}).get(field, [""])[0] for field in ("ic", "sbase", "rev", "xfrrat", "nxfrat")]
    if number_in(heading, 0) != 0:
        raise BadInput("it only changes another case (IC is 1); save the whole case")
    unread = []
    for name in sorted(stated.keys() - {*LAYOUTS, *HARMLESS_TABLES.split()}):
        if {"name", "rate1"} <= stated[name].keys():
            stated["ratingset"] = stated[name]
        elif stated[name]:
            unread.append(name)
    tables = {kind: _table(kind, stated.get(kind, {})) for kind in LAYOUTS}
    remarks = listed("tables that are not read", unread)
    return Case(35, number_in(heading, 1, 100), tables, area, remarks, is_rawx=True, **_units_of_ratings(heading))
