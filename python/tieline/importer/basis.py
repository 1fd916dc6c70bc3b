"""The CGMES exports that later ones rest on. The center's folder has copies, so no restart or tidying loses them."""

from __future__ import annotations

import hashlib
import json
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import TypeVar

from tieline.importer.archives import members_of
from tieline.importer.cgmes.exports import LASTING
from tieline.importer.cgmes.files import is_cgmes, profiles_of
from tieline.importer.durable import write_durably

Export = TypeVar("Export")


@dataclass(frozen=True)
class Place:
    """Where an export stands among the others. Either part is 0 if the export does not say."""

    number: int = 0
    time_s: float = 0

    def is_before(self, other: Place) -> bool:
        """Both parts must agree, so that neither a stray ID nor a clock that is set back makes all later ones old."""
        return self != other and self.number <= other.number and self.time_s <= other.time_s


@dataclass(frozen=True)
class Kept:
    name: str
    digest: str
    kinds: list[str]
    place: Place
    is_bygone: bool = False
    """It is older than the file that the importer was started with, so only exports before that file rest on it."""

    @property
    def copy(self) -> str:
        return self.digest + "".join(Path(self.name).suffixes[-2:])


def lasting_in(export: Path) -> set[str]:
    members = members_of(export)
    return set(LASTING) & {profile.kind for profile in profiles_of(members)} if is_cgmes(members) else set()


def still_needed(exports: Sequence[Export], kinds_of: Callable[[Export], Collection[str]]) -> Iterator[Export]:
    """Newest first, the last that brings anything lasting, then the last that brings what that one lacks, and so on."""
    needed = set(LASTING)
    for export in reversed(exports):
        if needed and needed.intersection(kinds := kinds_of(export)):
            yield export
            needed = set(LASTING).difference(kinds)


class Basis:
    def __init__(self, center: Path, network: Path, time_s: float) -> None:
        """Another file than the importer last started with takes the place of the exports up to its time."""
        self.folder = center / ".imported-basis"
        self._note = self.folder / "note.json"
        digests = sorted(hashlib.sha256(content).digest() for content in members_of(network).values())
        self._network = hashlib.sha256(b"".join(digests)).hexdigest()
        self._unsaved: dict[str, bytes] = {}
        self.kept: list[Kept] = []
        if self._note.exists():
            note = json.loads(self._note.read_bytes())
            kept = [Kept(**each | {"place": Place(**each["place"])}) for each in note["kept"]]
            if note["network"] == self._network or time_s < kept[-1].place.time_s:
                self.kept = kept

    def add(self, name: str, content: bytes, kinds: Collection[str], place: Place, is_bygone: bool) -> None:
        new = Kept(name, hashlib.sha256(content).hexdigest(), sorted(kinds), place, is_bygone)
        if [new] != self.kept[-1:]:
            self.kept = list(still_needed([*self.kept, new], lambda each: each.kinds))[::-1]
            unsaved = self._unsaved | {new.copy: content}
            self._unsaved = {each.copy: unsaved[each.copy] for each in self.kept if each.copy in unsaved}

    def forget(self) -> None:
        """The folder keeps them until another export is added."""
        self.kept, self._unsaved = [], {}

    def save(self) -> None:
        if not self._unsaved:
            return
        self.folder.mkdir(mode=0o700, exist_ok=True)
        for name, content in self._unsaved.items():
            write_durably(self.folder / name, content)
        write_durably(self._note, json.dumps({"network": self._network, "kept": list(map(asdict, self.kept))}).encode())
        self._unsaved = {}
        for file in set(self.folder.iterdir()) - {self._note, *(self.folder / each.copy for each in self.kept)}:
            file.unlink()
