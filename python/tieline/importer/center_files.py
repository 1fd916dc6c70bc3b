"""The model and the outage list in a center's folder follow those in force, since `card` and `up` go by them."""

from __future__ import annotations

import hashlib
import tempfile
from datetime import UTC, datetime
from pathlib import Path

from tieline.importer.refusal import BadInput

MODEL, OUTAGES = "model.csv", "contingencies.csv"


class CenterFiles:
    """A note of digests tells the importer's own files from those that people keep."""

    def __init__(self, center: Path) -> None:
        self._center, self._note = center, center / ".imported"

    def require_default_list(self, default: bytes) -> None:
        file = self._center / OUTAGES
        if file.exists() and file.read_bytes() != default and not self._is_noted("default", file):
            raise BadInput(f"{file} is not the default list; name the center's list with --outages")

    def replace(self, drafts: Path, is_default_list: bool) -> None:
        """Whatever it has not written itself is moved aside, and never lost."""
        foreign = [
            file
            for file in (self._center / MODEL, self._center / "model.m", self._center / OUTAGES)
            if file.exists()
            and not self._is_noted("written", file)
            and not ((drafts / file.name).exists() and (drafts / file.name).read_bytes() == file.read_bytes())
        ]
        if foreign:
            aside = tempfile.mkdtemp(prefix=f"replaced-{datetime.now(UTC):%Y-%m-%d}-", dir=self._center)
            for file in foreign:
                print(f"Moved {file} to {file.rename(Path(aside, file.name)).parent}.")
        notes = [_line("written", drafts / name) for name in (MODEL, OUTAGES)]
        self._note.write_text("".join(notes) + _line("default", drafts / OUTAGES) * is_default_list)
        for name in (MODEL, OUTAGES):
            (drafts / name).replace(self._center / name)

    def _is_noted(self, what: str, file: Path) -> bool:
        return self._note.exists() and _line(what, file) in self._note.read_text()


def _line(what: str, file: Path) -> str:
    return f"{what} {hashlib.sha256(file.read_bytes()).hexdigest()}\n"
