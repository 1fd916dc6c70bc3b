"""The outage list that goes with a model: the user's, or the default."""

from __future__ import annotations

import csv
import re
from pathlib import Path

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
    if file.suffix.lower() == ".con" or re.search(rb"^\s*CONTINGENCY\s[^,;]*$", content, re.I | re.M):
        text, extended = con_list(file, model, raw_case, by_name=options.own)
        return text.encode(), extended
    add_listed_idle(model, content)
    return content, model


def require_names(file: Path, content: bytes, model: Model) -> None:
    """A number means another element once the equipment has changed, unless it is that element's name."""
    lines = content.decode("utf-8-sig", "replace").splitlines()
    for start, line in enumerate(lines):
        for separator in ",;\t|":
            header = [cell.strip(' "').lower() for cell in line.split(separator)]
            if {"id", "kind", "element"} <= set(header):
                rows = csv.DictReader(
                    lines[start + 1 :], header, restval="", delimiter=separator, skipinitialspace=True
                )
                numbered = [row for row in rows if re.fullmatch(r"\s*\+?\d[\d.,]*([eE]\+?\d+)?\s*", row["element"])]
                tables = {kind: table for table, kind in KINDS.items()}
                names = {
                    kind: set(model.tables.get(tables.get(kind, kind), {}).get("name", ()))
                    for kind in {row["kind"].strip().lower() for row in numbered}
                }
                by_number = (
                    row["id"] for row in numbered if row["element"].strip() not in names[row["kind"].strip().lower()]
                )
                refuse(
                    f"{file}: numbers change with the equipment, so give the elements' names in these outages",
                    by_number,
                )
                return
    raise BadInput(f"{file}: it has no header id,kind,element")
