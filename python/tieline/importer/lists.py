"""The outage list that goes with a model: the user's, or the default."""

from __future__ import annotations

import csv
import io
import re
from pathlib import Path
from typing import NamedTuple

from tieline.importer.archives import without_utf16
from tieline.importer.con import con_list
from tieline.importer.idle import add_listed_idle
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.outages import KINDS, default_list
from tieline.importer.raw_case import Case
from tieline.importer.refusal import BadInput, refuse


def outage_list(file: Path | None, model: Model, raw_case: Case | None, options: Options) -> tuple[bytes, Model]:
    """Also gives the model with the schemes that the list brings. A list in Tieline's own form names elements as the
    file does, and Tieline checks it."""
    if file is None:
        return default_list(model, options.faults, by_name=options.own).encode(), model
    content = without_utf16(file.read_bytes())
    is_tielines = _header_of(content.decode("utf-8", "replace").splitlines()) is not None
    if not is_tielines and (file.suffix.lower() == ".con" or re.search(rb"^\s*CONTINGENCY\s", content, re.I | re.M)):
        text, extended = con_list(file, model, raw_case, by_name=options.own)
        return text.encode(), extended
    add_listed_idle(model, content)
    return _with_whole_lines(content, model), model


class _Header(NamedTuple):
    line: int
    separator: str
    columns: list[str]


def _header_of(lines: list[str]) -> _Header | None:
    for index, line in enumerate(lines):
        for separator in ",;\t|":
            columns = [cell.strip('\ufeff "\r\n').lower() for cell in line.split(separator)]
            if {"id", "kind", "element"} <= set(columns):
                return _Header(index, separator, columns)
    return None


def _with_whole_lines(content: bytes, model: Model) -> bytes:
    """Either half's name stands for a line through a boundary point. Other rows stay as they are."""
    halves = {half: whole for half, whole in model.joined_halves.items() if not half.isdecimal()}
    lines = io.StringIO(content.decode("utf-8", "surrogateescape"), newline="").readlines()
    if not halves or not (header := _header_of(lines)):
        return content
    kind, element = map(header.columns.index, ("kind", "element"))
    for index in range(header.line + 1, len(lines)):
        [cells] = csv.reader([lines[index]], delimiter=header.separator, skipinitialspace=True)
        is_branch = len(cells) > max(kind, element) and cells[kind].strip().lower() == "branch"
        if is_branch and (whole := halves.get(cells[element].strip())):
            cells[element] = whole
            csv.writer(row := io.StringIO(), delimiter=header.separator).writerow(cells)
            lines[index] = row.getvalue()
    return "".join(lines).encode("utf-8", "surrogateescape")


def require_names(file: Path, content: bytes, model: Model) -> None:
    """A number means another element once the equipment has changed, unless it is that element's name."""
    lines = content.decode("utf-8-sig", "replace").splitlines()
    if not (header := _header_of(lines)):
        raise BadInput(f"{file}: it has no header id,kind,element")
    rows = csv.DictReader(
        lines[header.line + 1 :], header.columns, restval="", delimiter=header.separator, skipinitialspace=True
    )
    numbered = [row for row in rows if re.fullmatch(r"\s*\+?\d[\d.,]*([eE]\+?\d+)?\s*", row["element"])]
    tables = {kind: table for table, kind in KINDS.items()}
    names = {
        kind: set(model.tables.get(tables.get(kind, kind), {}).get("name", ()))
        for kind in {row["kind"].strip().lower() for row in numbered}
    }
    by_number = (row["id"] for row in numbered if row["element"].strip() not in names[row["kind"].strip().lower()])
    refuse(f"{file}: numbers change with the equipment, so give the elements' names in these outages", by_number)
