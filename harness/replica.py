"""One replica, as a client and the operating system see it."""

from __future__ import annotations

import json
import os
import re
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlsplit

PATIENCE_S = 120
"""Long enough that only a fault exhausts it, even on a small and busy machine."""

Item = TypeVar("Item")
Result = TypeVar("Result")
_THREADS = ThreadPoolExecutor(4096)
_SLOW_S = 0.5


def at_once(items: Sequence[Item], action: Callable[[Item], Result]) -> list[Result]:
    return list(_THREADS.map(action, items))


def first_to_answer(items: Sequence[Item], action: Callable[[Item], Result]) -> tuple[list[Item], Result]:
    """Tries the next as well when one fails or is slow. Gives the items with the winner first, and its result."""
    untried = list(items)
    running: dict[Future[Result], Item] = {}
    while True:
        if untried:
            item = untried.pop(0)
            running[_THREADS.submit(action, item)] = item
        for done in wait(running, _SLOW_S if untried else None, FIRST_COMPLETED).done:
            item = running.pop(done)
            if not isinstance(done.exception(), OSError | HTTPException) or not (running or untried):
                return sorted(items, key=lambda each: each is not item), done.result()


def wait_until(holds: Callable[[], object], what: str) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > give_up:
            raise TimeoutError(f"waited {PATIENCE_S} s until {what}")
        time.sleep(0.02)


class Answer(NamedTuple):
    status: int
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


class Refused(Exception):
    """A call that had to succeed did not."""


@dataclass
class Replica:
    """An entry of `nodes.json`. Connections are kept open between calls, and any thread may call."""

    center: str
    replica: int
    pid: int
    url: str
    token: str
    data_dir: str
    command: list[str]
    _idle: list[HTTPConnection] = field(default_factory=list, init=False, repr=False, compare=False)

    def connect(self) -> HTTPConnection:
        return HTTPConnection(urlsplit(self.url).netloc, timeout=PATIENCE_S + 10)

    def call(self, method: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None) -> Answer:
        """`headers` replace the usual ones. Raises OSError when the replica is not there."""
        if headers is None:
            headers = {"Authorization": f"Bearer {self.token}"} | ({"Content-Type": "text/csv"} if body else {})
        while True:
            try:
                connection, reused = self._idle.pop(), True
            except IndexError:
                connection, reused = self.connect(), False
            try:
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                answer = Answer(response.status, response.read())
            except (OSError, HTTPException):
                connection.close()
                if reused:  # The server may close an idle connection, and every call is safe to repeat.
                    continue
                raise
            self._idle.append(connection)
            return answer

    def succeed(self, method: str, path: str, body: bytes | None = None) -> Answer:
        """Tries again on 503, which asks for that."""
        give_up = time.monotonic() + PATIENCE_S
        while (answer := self.call(method, path, body)).status == 503 and time.monotonic() < give_up:
            time.sleep(0.01)
        if not 200 <= answer.status < 300:
            raise Refused(f"{self.center}/{self.replica}: {method} {path} gave {answer.status} {answer.body[:300]!r}")
        return answer

    def get(self, path: str) -> Any:
        return self.succeed("GET", path).json()

    def submit(self, snapshot: int, measured_at: str, body: bytes, query: str = "") -> None:
        self.succeed("PUT", f"/v1/snapshots/{snapshot}?measured_at={measured_at}{query}", body)

    def outcome(self, snapshot: int) -> Any:
        """Waits for the decision."""
        return self.get(f"/v1/snapshots/{snapshot}?wait={PATIENCE_S // 2}")

    def solution(self, snapshot: int, outcome: Any) -> bytes:
        """Left unparsed, since a caller may be timing this."""
        published = outcome["state"] == "published"
        return self.succeed("GET", f"/v1/solutions/{snapshot}").body if published else b'{"solution": null}'

    def undetermined(self, snapshot: int) -> int:
        """How many of a published snapshot's outages are."""
        outages = self.get(f"/v1/solutions/{snapshot}/contingencies")["contingencies"]
        return sum(outage["reason"] == "undetermined" for outage in outages)

    def is_healthy(self) -> bool:
        try:
            return self.call("GET", "/v1/health").status == 200
        except OSError:
            return False

    def hang_up(self) -> None:
        while self._idle:
            self._idle.pop().close()

    def is_running(self) -> bool:
        """False for a zombie, and for another program that has since been given the same process ID."""
        try:
            return self.command[-1].encode() in Path(f"/proc/{self.pid}/cmdline").read_bytes()
        except OSError:
            return False

    def has_ended(self) -> bool:
        """A process loses its command line well before its last thread has let go of its lock and its ports."""
        try:
            status = Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            return True
        return "\nState:\tZ" in status and "\nThreads:\t1\n" in status

    def cpu_s(self) -> float:
        after_name = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return sum(map(int, after_name[11:13])) / os.sysconf("SC_CLK_TCK")

    def memory_bytes(self) -> int:
        """Pages that processes share are divided among them."""
        return 1024 * int(Path(f"/proc/{self.pid}/smaps_rollup").read_text().split("\nPss:")[1].split()[0])

    def anonymous_bytes(self) -> int:
        """Without its files. Unlike `memory_bytes`, asking does not hold the process up."""
        return 1024 * int(Path(f"/proc/{self.pid}/status").read_text().split("\nRssAnon:")[1].split()[0])

    def sent_bytes(self) -> float:
        text = self.succeed("GET", "/metrics").body.decode()
        samples = re.findall(r"^tieline_federation_sent_bytes_total\b.* (\S+)$", text, re.M)
        if not samples:
            raise Refused(f"{self.center}/{self.replica}: /metrics has no count of sent bytes")
        return sum(map(float, samples))

    def metric(self, name: str) -> float:
        """Of one without labels."""
        text = self.succeed("GET", "/metrics").body.decode()
        return float(re.findall(rf"^tieline_{name} (\S+)$", text, re.M)[0])

    def phase_totals(self) -> dict[str, float]:
        """By phase, the sum over snapshots of when it ended here; by phase and " count", how many there were."""
        text = self.succeed("GET", "/metrics").body.decode()
        found = re.findall(r'^tieline_snapshot_phase_seconds_(sum|count)\{phase="(\w+)"\} (\S+)', text, re.M)
        return {phase + " count" * (kind == "count"): float(value) for kind, phase, value in found}

    def stored_bytes(self) -> int:
        total = 0
        for path in Path(self.data_dir).rglob("*"):
            with suppress(FileNotFoundError):  # The replica may remove a file meanwhile.
                total += path.stat().st_size
        return total
