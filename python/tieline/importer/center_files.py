"""The model and the outage list in a center's folder follow those in force, since `card` and `up` go by them."""

from __future__ import annotations

import csv
import hashlib
import re
import tempfile
from collections import defaultdict
from datetime import UTC, datetime
from pathlib import Path

from tieline.importer.durable import write_durably
from tieline.importer.outages import KINDS, TRACED
from tieline.importer.refusal import BadInput

MODEL, OUTAGES = "model.csv", "contingencies.csv"


class CenterFiles:
    """A note of digests tells the importer's own files from those that people keep."""

    def __init__(self, center: Path) -> None:
        self._center, self._note = center, center / ".imported"

    def were_ever_written(self) -> bool:
        return self._note.exists()

    def require_default_list(self, default: bytes) -> None:
        file = self._center / OUTAGES
        if not file.exists() or _rows(content := file.read_bytes()) == _rows(default) or self._noted("default", file):
            return
        if not (model := self._center / MODEL).exists() or not _is_default_of(model.read_bytes(), content, default):
            raise BadInput(f"{file} is not the default list; name the center's list with --outages")

    def replace(self, contents: dict[str, bytes], is_default_list: bool) -> None:
        """Whatever it has not written itself is moved aside, and never lost."""
        present = [file for name in (MODEL, "model.m", OUTAGES) if (file := self._center / name).exists()]
        foreign = [
            file
            for file in present
            if not self._noted("written", file) and contents.get(file.name) != file.read_bytes()
        ]
        # The note vouches for the old files too, since a kill may leave either.
        notes = [self._noted(what, file) for what in ("written", "default") for file in present]
        fresh = [_line("written", content) for content in contents.values()]
        fresh += [_line("default", contents[OUTAGES])] * is_default_list
        write_durably(self._note, "".join(notes + fresh).encode())
        if foreign:
            aside = tempfile.mkdtemp(prefix=f"replaced-{datetime.now(UTC):%Y-%m-%d}-", dir=self._center)
            for file in foreign:
                print(f"Moved {file} to {file.rename(Path(aside, file.name)).parent}.")
        for name, content in contents.items():
            write_durably(self._center / name, content)
        write_durably(self._note, "".join(fresh).encode())

    def _noted(self, what: str, file: Path) -> str:
        """The note's line on the file, if it has one."""
        line = _line(what, file.read_bytes())
        return line if self._note.exists() and line in self._note.read_text() else ""


def _rows(outages: bytes) -> set[bytes]:
    """With the IDs that 0.7.0 gave them."""
    return {re.sub(rb"^([^,]*)(?: at this end only| winding \d),", rb"\1,", row) for row in outages.splitlines()}


def _is_default_of(model: bytes, outages: bytes, default: bytes) -> bool:
    """Whether the list has all of that model's branches and units, and nothing but what an import lists. An earlier
    import may have found other equipment than the present `default` has, and traced it otherwise."""
    names: dict[str, set[str]] = defaultdict(set)
    for table, text in re.findall(r"^\[(\w+)\]\n(.*?)(?=^\[\w+\]$)", model.decode(errors="replace"), re.M | re.S):
        kind = "branch" if table == "tie" else KINDS.get(table, table)
        names[kind] |= {row.get("name", "") for row in csv.DictReader(text.splitlines())}
    rows, usual = (list(csv.reader(each.decode(errors="replace").splitlines())) for each in (outages, default))
    if rows[:1] != usual[:1] or any(len(row) != 3 for row in rows):
        return False
    singles = [row for row in rows[1:-1] if not row[0].endswith(TRACED)]
    needed = {(kind, name) for kind in ("branch", "generator", "dcline") for name in names[kind]}
    kinds = {row[1] for row in usual} | {kind for kind, _ in needed}
    return (
        bool(needed)
        and needed <= {(kind, name) for _, kind, name in singles}
        and all(kind in kinds and (outage == name or outage in names["transformer"]) for outage, kind, name in singles)
    )


def _line(what: str, content: bytes) -> str:
    return f"{what} {hashlib.sha256(content).hexdigest()}\n"
