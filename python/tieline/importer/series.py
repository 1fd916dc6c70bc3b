"""One center's exports, each read on top of those that were accepted before it, in this run or an earlier one."""

from __future__ import annotations

import copy
import functools
import time
from dataclasses import dataclass, replace
from pathlib import Path

from tieline.importer.basis import Basis, Place, lasting_in, still_needed
from tieline.importer.inbox import Export, Stamp
from tieline.importer.model import Model
from tieline.importer.numbering import number_in_name
from tieline.importer.options import Options
from tieline.importer.reader import Reader
from tieline.importer.refusal import BadInput, complain

FAST_CLOCK_S = 60


@dataclass(frozen=True)
class Reading:
    name: str
    model: Model
    reader: Reader
    """As it is after this file."""
    content: bytes = b""
    """The file, if later ones may rest on it."""
    is_on_first: bool = False
    """It rests on the file that the importer was started with, and on none of the bygone exports."""

    @property
    def place(self) -> Place:
        return Place(number_in_name(self.name) or 0, self.model.time.timestamp() if self.model.time else 0)

    def is_due(self, cycle_s: float) -> bool:
        """A clock that is a little fast does not make a file bad."""
        return self.place.time_s <= time.time() + cycle_s


class Series:
    def __init__(self, network: Path, center: Path, options: Options) -> None:
        self._reader = Reader(options)
        model = self._reader.read(network)
        self.first = Reading(network.name, model, copy.copy(self._reader))
        self._basis = Basis(center, network, self.first.place.time_s)
        for kept in self._basis.kept:
            try:
                model = self._reader.read(self._basis.folder / kept.copy)
            except BadInput as error:
                raise BadInput(
                    f"{error}. That is a copy of {kept.name}, which later exports rest on. Start the importer with a "
                    "newer export that is whole"
                ) from error
        self._branches = model["branch"].name

    def read(self, export: Export) -> Reading:
        """It counts only once it is accepted. Raises OSError if the fault lies with the disk or the share."""
        reading = self._read_in_place(path := export.path)
        model, reader = reading.model, reading.reader
        if Stamp.of(path) != export.stamp:
            raise BadInput(f"{path}: it is still being written")
        if model.time is None and number_in_name(path.name) is None:
            raise BadInput(f"{path}: its format states no time, so name it by its snapshot, as in 17{path.suffix}")
        # A neighbour's file, or a small part of the network, must not take the model's place.
        if 2 * (lost := (~self._branches.isin(model["branch"].name)).sum()) > len(self._branches):
            raise BadInput(
                f"{path}: it lacks {lost} of the model's {len(self._branches)} branches. If that is meant, "
                "start the importer with it"
            )
        if (
            export.receipt
            and reader.lasting
            and not self._basis.kept
            and reading.place.time_s < self.first.place.time_s
        ):
            raise BadInput(f"{path}: it was submitted before, and {self.first.name} has taken its place")
        for kept in self._basis.kept:
            if reading.place.is_before(kept.place) and (newer := sorted(set(kept.kinds) - reader.lasting)):
                raise BadInput(f"{path}: it is older than {kept.name}, whose {' and '.join(newer)} it would rest on")
        return reading

    def _read_in_place(self, path: Path) -> Reading:
        """Only the file's time tells what it rests on, and only reading it tells that."""
        since, kept = self.first.place.time_s, self._basis.kept
        if not (kept and kept[-1].is_bygone and kept[-1].place.time_s < since):
            return _read_on(self._reader, path)
        try:
            reading = _read_on(self.first.reader, path)
        except BadInput:
            if (reading := _read_on(self._reader, path)).place.time_s >= since:
                raise
            return reading
        return replace(reading, is_on_first=True) if reading.place.time_s >= since else _read_on(self._reader, path)

    def accept(self, reading: Reading) -> None:
        """An old export that comes again does not bring its topology back."""
        if reading.is_on_first:
            self._basis.forget()
        if not any(reading.place.is_before(kept.place) for kept in self._basis.kept):
            self._reader, self._branches = reading.reader, reading.model["branch"].name
            if reading.content:
                # A first file whose time is yet to come is a forecast, and any export takes its place.
                is_bygone = 0 < reading.place.time_s < self.first.place.time_s <= time.time() + FAST_CLOCK_S
                is_bygone &= all(kept.is_bygone for kept in self._basis.kept)
                self._basis.add(reading.name, reading.content, reading.reader.lasting, reading.place, is_bygone)

    def save(self) -> None:
        self._basis.save()

    def pass_over(self, exports: list[Export], cycle_s: float) -> None:
        """Of exports that are not submitted, reads the good ones that later exports may rest on."""
        if not (self.first.reader.lasting or self._basis.kept):
            return

        @functools.cache
        def kinds_of(export: Export) -> set[str]:
            try:
                return lasting_in(export.path)
            except Exception as error:
                _raise_if_passing(error)
                return set()

        is_thorough = False  # The search for a boundary set may unpack the whole folder.
        while True:
            needed: list[Export] = []
            for export in still_needed(exports, kinds_of):
                needed.insert(0, export)
                if not is_thorough and kinds_of(export) >= {"EQ", "TP"}:
                    break
            for export in needed:
                try:
                    if not (reading := self.read(export)).is_due(cycle_s):
                        raise BadInput(f"{export.path}: its time is in the future")
                except Exception as error:
                    _raise_if_passing(error)
                    if is_thorough:
                        complain(error if isinstance(error, BadInput) else f"{export.path}: {error!r}")
                        exports = [each for each in exports if each != export]
                    is_thorough = True
                    break
                self.accept(reading)
                exports = exports[exports.index(export) + 1 :]
            else:
                return


def _read_on(last: Reader, path: Path) -> Reading:
    reader = copy.copy(last)
    try:
        model = reader.read(path)
    except BadInput as error:
        _raise_if_passing(error.__cause__)
        raise
    return Reading(path.name, model, reader, path.read_bytes() if reader.lasting else b"")


def _raise_if_passing(error: BaseException | None) -> None:
    """A fault of the disk or the share says nothing about the file. A damaged archive's error has no number."""
    if isinstance(error, OSError) and error.errno and not isinstance(error, PermissionError):
        raise error
