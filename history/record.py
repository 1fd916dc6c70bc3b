"""The record of a run: all that the workload and the faults hand to the check."""

from __future__ import annotations

import gzip
import hashlib
import json
import threading
import time
import zlib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

FORMAT = 4
DECISION_S = 4
"""How long after its deadline a refusal may take."""
_EPOCH_S = time.time() - time.monotonic()


def now_s() -> float:
    """Unix time that never steps, so that the order of entries can be trusted."""
    return _EPOCH_S + time.monotonic()


@dataclass
class Run:
    format: int
    seed: int
    deadline_s: float
    strained: bool = False
    """So near its limits that the drift of the readings may leave a base case without a solution."""


@dataclass
class Layout:
    """The members and their ties. Models and submissions name one by its place in the record."""

    centers: list[str]


@dataclass
class Ending:
    nodes: list[str]
    """The replicas that must read everything back."""
    snapshot: int
    """The last, which met no fault."""


@dataclass
class Call:
    center: str
    replica: int
    what: str
    """A key of `client.PATHS`, `event`, or `silence` for a long wait on an event stream."""
    snapshot: int
    """The ID that was asked for or, with `latest` and `event`, given. 0 for none."""
    sent: dict[str, Any]
    start_s: float
    end_s: float = 0
    status: int = 0
    """0 when no answer came."""
    answer: dict[str, Any] = field(default_factory=dict)
    """A short answer whole. Of a long one, the members that may differ from read to read."""
    body: str = ""
    """The digest of the rest of a long answer."""
    final: bool = False
    """Made after the last fault had ended, when every call must succeed."""

    @property
    def node(self) -> str:
        return f"{self.center}/{self.replica}"

    @property
    def ok(self) -> bool:
        return 200 <= self.status < 300

    def __str__(self) -> str:
        said = f"{self.status} {str(self.answer)[:240]}"
        return f"[{self.node} {self.what} {self.snapshot} at {clock(self.start_s)}-{clock(self.end_s)}: {said}]"


@dataclass
class Fault:
    name: str
    start_s: float
    end_s: float = 0
    """When it had been undone and every replica was healthy again."""
    struck: list[str] = field(default_factory=list)
    may_miss: list[str] = field(default_factory=list)
    """The centers that a refusal may name. With none, the fault excuses no refusal."""
    bridged_s: float | None = None
    """It excuses no refusal of a snapshot that began after this, since the replicas have gone round its cut."""
    paused_centers: list[tuple[str, float, float]] = field(default_factory=list)
    """Each with the time of a pause that is too brief to excuse a refusal."""
    absent_s: tuple[float, float] | None = None
    """A time throughout which all of `may_miss` were certainly out of reach, and the others were not."""
    alone: list[str] = field(default_factory=list)
    alone_s: tuple[float, float] | None = None
    """A time throughout which none of `alone` could reach a majority of its center."""
    siblings_stopped: bool = False
    """Throughout that time their siblings had no process, on machines that were in reach."""
    healed_s: float | None = None
    """When its cuts, and nothing else, had been undone, and from when reads must wait for the links."""
    still_serving: list[str] = field(default_factory=list)
    """Centers whose replicas all ran and reached each other, however they were struck."""
    serving_s: list[tuple[str, float, float]] = field(default_factory=list)
    """Replicas, each with a time throughout which it ran beside a majority of its center."""
    forgetful: list[str] = field(default_factory=list)
    """Replicas that came back without what they had stored during `forgotten_s`."""
    forgotten_s: tuple[float, float] | None = None
    silent: list[str] = field(default_factory=list)
    silent_s: tuple[float, float] | None = None
    """Throughout, `silent` were out of reach, with every other holder of what was forgotten. All the rest ran."""
    wrong_clocks: list[str] = field(default_factory=list)
    outvoted_clocks: list[str] = field(default_factory=list)
    """Wrong too, but a minority. Their replicas may overstate an age, and nothing else."""
    full_disks: list[str] = field(default_factory=list)
    new_tokens: list[str] = field(default_factory=list)
    orphans_ties: bool = False
    """A center leaves, and for a while the clients still name models with ties to it."""
    owes_estimates: list[tuple[str, int]] = field(default_factory=list)
    """Snapshots, each with the one center whose feed was in trouble, while nothing else was."""
    restarts: list[tuple[str, float]] = field(default_factory=list)
    """Replicas, with when they were healthy again."""
    aimed_s: list[float] = field(default_factory=list)
    """When it struck, if it aimed at a snapshot under way."""
    intrusions: list[str] = field(default_factory=list)
    """What an impostor got."""
    strays: list[str] = field(default_factory=list)
    """Replicas that ran on a disk of another history for a while."""
    unread: list[str] = field(default_factory=list)
    """What was published, and did not read back after it."""
    complaints: list[str] = field(default_factory=list)
    """Replicas that ended by themselves, or did not become healthy."""


@dataclass
class Body:
    digest: str
    offset: int
    size: int


def clock(unix_s: float) -> str:
    """As in the replicas' logs."""
    return time.strftime("%H:%M:%S", time.gmtime(unix_s)) + f".{int(unix_s % 1 * 1000):03}"


class Recorder:
    """Any thread may add. Equal long answers are kept once."""

    def __init__(self, folder: Path, run: Run) -> None:
        folder.mkdir(parents=True)
        self._entries = gzip.open(folder / "entries.jsonl.gz", "wt", compresslevel=4)  # noqa: SIM115
        self._bodies = (folder / "bodies.bin").open("wb")
        self._kept: set[str] = set()
        self._lock = threading.RLock()
        self.add(run)

    def add(self, entry: Run | Layout | Call | Fault | Body | Ending) -> None:
        line = json.dumps([type(entry).__name__, vars(entry)])
        with self._lock:
            if not self._entries.closed:
                self._entries.write(line + "\n")

    def keep(self, content: bytes) -> str:
        digest = hashlib.sha256(content).hexdigest()[:24]
        if digest not in self._kept:
            packed = zlib.compress(content, 3)
            with self._lock:
                if digest not in self._kept and not self._bodies.closed:
                    self.add(Body(digest, self._bodies.tell(), len(packed)))
                    self._bodies.write(packed)
                    self._kept.add(digest)
        return digest

    def close(self) -> None:
        with self._lock:
            self._entries.close()
            self._bodies.close()


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        entries: dict[str, list[Any]] = defaultdict(list)
        with gzip.open(folder / "entries.jsonl.gz", "rt") as lines:
            for kind, members in map(json.loads, lines):
                entries[kind].append(members)
        if entries["Run"][0]["format"] != FORMAT:
            raise ValueError(f"{folder}: the record has format {entries['Run'][0]['format']}, not {FORMAT}")
        self.run = Run(**entries["Run"][0])
        self.layouts = [Layout(**members) for members in entries["Layout"]]
        self.ending = Ending(**entries["Ending"][0])
        self.calls = sorted((Call(**members) for members in entries["Call"]), key=lambda call: call.end_s)
        self.faults = [Fault(**members) for members in entries["Fault"]]
        self._bodies = {members["digest"]: Body(**members) for members in entries["Body"]}

    def body(self, digest: str) -> Any:
        with (self.folder / "bodies.bin").open("rb") as file:
            file.seek(self._bodies[digest].offset)
            return json.loads(zlib.decompress(file.read(self._bodies[digest].size)))

    def answered(self, *whats: str) -> Iterator[Call]:
        """In the order of their answers."""
        return (call for call in self.calls if call.what in whats and call.ok)

    def members(self, submission: Call) -> list[str]:
        return self.layouts[int(submission.sent["layout"])].centers

    def faults_during(self, start_s: float, end_s: float) -> list[Fault]:
        return [fault for fault in self.faults if fault.start_s <= end_s and start_s <= fault.end_s]


@dataclass(frozen=True)
class Violation:
    rule: str
    """A row of the table in history/README.md."""
    at_s: float
    evidence: str
