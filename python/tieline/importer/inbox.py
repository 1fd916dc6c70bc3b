"""The folder of exports, and how far the importer has come in it. It is asked in turn, since a network share sends no
notice of a change."""

from __future__ import annotations

import json
import os
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from tieline.importer.durable import write_durably
from tieline.importer.numbering import number_in_name

UNFINISHED = (".tmp", ".part", ".filepart", "~")
MOST_ABSENT = 100_000
"""Files are remembered while they are away, since a share that is not mounted looks empty."""


class Stamp(NamedTuple):
    written_ns: int
    size: int

    @classmethod
    def of(cls, file: Path | os.DirEntry[str]) -> Stamp:
        status = file.stat()
        return cls(status.st_mtime_ns, status.st_size)


@dataclass(frozen=True)
class Export:
    path: Path
    stamp: Stamp
    time_ns: int
    """When it was written. That was no later than it was seen, whatever the file server's clock says."""
    receipt: str | None
    """What became of it, if it was the last to be saved."""


class Inbox:
    def __init__(self, folder: Path, center: Path) -> None:
        self._folder, self._note = folder, center / ".imported-progress"
        self._files: dict[str, Stamp] = {}
        self._done: dict[str, Stamp] = {}
        self._seen_ns: dict[tuple[str, Stamp], int] = {}
        note = json.loads(self._note.read_bytes()) if self._note.exists() else {}
        self._reached_ns: int = note.get("reached_ns", 0)
        self._last: tuple[str, Stamp] | None = (note["last"], Stamp(*note["stamp"])) if note else None
        self._receipt: str | None = note.get("receipt")
        self._earlier_ns = self._reached_ns
        self._earlier = {name: Stamp(*stamp) for name, stamp in note.get("beyond", {}).items()}
        """Earlier runs dealt with all files before `_earlier_ns`, and with these."""
        self.is_back = False
        """The last look found old files in a folder that had been empty, as when a share is mounted."""

    def has_ever_saved(self) -> bool:
        return self._last is not None

    def look(self) -> list[Export]:
        """Oldest first, the files that wait and have not changed since the last look."""
        before, self._files = self._files, {}
        self._files = _listing(self._folder)
        self.is_back = not before and any(
            self._done.get(name) == stamp or self._is_of_an_earlier_run(name, stamp)
            for name, stamp in self._files.items()
        )
        if len(self._done) > len(self._files) + MOST_ABSENT and self._files:
            self._done = {name: stamp for name, stamp in self._done.items() if name in self._files}
        waiting = (file for file in self._files.items() if self._done.get(file[0]) != file[1])
        now_ns = time.time_ns()
        self._seen_ns = {file: self._seen_ns.get(file, now_ns) for file in waiting}
        return [export for export in self._waiting() if before.get(export.path.name) == export.stamp]

    def resume(self) -> bool:
        """Leaves the files that have come since the last run, or else the last one. False if the folder is empty."""
        self.look()
        exports = self._waiting()
        old = [export for export in exports if self._is_of_an_earlier_run(export.path.name, export.stamp)]
        old.sort(key=lambda export: export.receipt is not None)
        for export in old[:-1] if len(old) == len(exports) else old:
            self.finish(export)
        return bool(exports)

    def has_returned(self, export: Export) -> bool:
        """Whether it looks like an old one, as in a folder that was copied back."""
        done = self._done.get(export.path.name)
        return done.size == export.stamp.size if done else self._is_of_an_earlier_run(export.path.name, export.stamp)

    def finish(self, export: Export) -> None:
        self._done[export.path.name] = export.stamp

    def put_back(self, export: Export) -> None:
        self._done.pop(export.path.name, None)

    def note_saved(self, export: Export, receipt: str) -> None:
        self._reached_ns = min(max(self._reached_ns, export.time_ns), time.time_ns())
        self._last, self._receipt = (export.path.name, export.stamp), receipt
        beyond = {name: stamp for name, stamp in self._done.items() if stamp.written_ns >= self._reached_ns}
        last = {"last": export.path.name, "stamp": export.stamp, "receipt": receipt}
        write_durably(self._note, json.dumps(last | {"reached_ns": self._reached_ns, "beyond": beyond}).encode())

    def _is_of_an_earlier_run(self, name: str, stamp: Stamp) -> bool:
        return stamp.written_ns < self._earlier_ns or self._earlier.get(name) == stamp

    def _waiting(self) -> list[Export]:
        exports = [
            Export(
                self._folder / name,
                stamp,
                min(stamp.written_ns, seen_ns),
                self._receipt if (name, stamp) == self._last else None,
            )
            for (name, stamp), seen_ns in self._seen_ns.items()
        ]
        return sorted(
            exports,
            key=lambda each: (each.time_ns, each.stamp.written_ns, number_in_name(each.path.name) or 0, each.path),
        )


def _listing(folder: Path) -> dict[str, Stamp]:
    files = {}
    with os.scandir(folder) as entries:
        for entry in entries:
            with suppress(FileNotFoundError):
                if entry.is_file() and not entry.name.startswith(".") and not entry.name.endswith(UNFINISHED):
                    files[entry.name] = Stamp.of(entry)
    return files
