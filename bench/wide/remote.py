"""A federation on other machines, as the centers' own clients see it: over HTTPS, with replicas that may fail."""

from __future__ import annotations

import re
import ssl
import time
import tomllib
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from harness.federation import Federation, Program
from harness.physics import Rules
from harness.replica import PATIENCE_S, Refused, Replica

TURN_TO_SIBLING_AFTER_S = 0.3
Result = TypeVar("Result")
_THREADS = ThreadPoolExecutor(2048)


@dataclass
class RemoteReplica(Replica):
    trust: ssl.SSLContext | None = None
    """None on loopback, where a replica speaks plain HTTP."""

    def connect(self) -> HTTPConnection:
        if self.trust is None:
            return super().connect()
        return HTTPSConnection(urlsplit(self.url).netloc, timeout=PATIENCE_S + 10, context=self.trust)

    def metrics(self) -> Counter[str]:
        """Empty if the replica is down."""
        try:
            text = self.succeed("GET", "/metrics").body.decode()
        except OSError:
            return Counter()
        samples: Any = {name: float(value) for name, value in re.findall(r"^tieline_(\S+) (\S+)$", text, re.M)}
        return Counter(samples)


def read_replica(settings_file: Path) -> RemoteReplica:
    settings = tomllib.loads(settings_file.read_text())
    folder, address = settings_file.parent, settings["http"]
    trust = None if address.startswith("127.") else ssl.create_default_context(cafile=folder / "keys/authority.pem")
    token = (folder / settings["tokens"]["submit"]).read_text().strip()
    url = f"{'https' if trust else 'http'}://{address}"
    return RemoteReplica(settings["center"], settings["replica"], 0, url, token, "", [], trust)


def first_success(replicas: Sequence[Replica], action: Callable[[Replica], Result], gap_s: float) -> Result:
    """Turns to the next replica whenever one fails or `gap_s` passes, and takes whichever result comes first."""
    untried = list(replicas)
    running: set[Future[Result]] = set()
    failure: Exception = Refused("a center has no replica")
    while untried or running:
        if untried:
            running.add(_THREADS.submit(action, untried.pop(0)))
        done, running = wait(running, gap_s if untried else None, FIRST_COMPLETED)
        for future in done:
            try:
                return future.result()
            except (OSError, HTTPException, Refused) as error:
                failure = error
    raise failure


class RemoteFederation(Federation):
    """Read from the folder that `split` wrote. Nothing is started or stopped."""

    def __init__(self, folder: Path, turn_after_s: float = TURN_TO_SIBLING_AFTER_S, center: str = "*") -> None:
        super().__init__(Program(Path("tieline")), folder)
        self.turn_after_s = turn_after_s
        self.remotes = [read_replica(file) for file in sorted(folder.glob(f"centers/{center}/replica-*.toml"))]
        if not self.remotes:
            raise FileNotFoundError(f"{folder} has no centers/NAME/replica-I.toml; `tieline split` writes them")
        self.replicas = list(self.remotes)

    def rules(self) -> Rules:
        settings = tomllib.loads((self.folder / "federation.toml").read_text())["settings"]
        return Rules(shared_slack=settings["slack"] == "shared", q_limits=settings["q_limits"])

    def from_replica(self, first: Replica) -> list[Replica]:
        siblings = self.centers[first.center]
        return siblings[first.replica :] + siblings[: first.replica]

    def one_healthy_per_center(self) -> list[Replica]:
        return [next(filter(Replica.is_healthy, replicas), replicas[0]) for replicas in self.centers.values()]

    def submit(self, first: Replica, snapshot: int, measured_at: str, body: bytes) -> None:
        def submit_at(replica: Replica) -> None:
            replica.submit(snapshot, measured_at, body)

        first_success(self.from_replica(first), submit_at, self.turn_after_s)

    def submit_and_read(self, replica: Replica, snapshot: int, measured_at: str, body: bytes) -> tuple[Any, bytes]:
        """Waits and reads at all of the center's replicas, and takes the first answer."""

        def read_at(replica: Replica) -> tuple[Any, bytes]:
            give_up = time.monotonic() + 3 * PATIENCE_S
            while (outcome := replica.outcome(snapshot))["state"] not in ("published", "incomplete"):
                if time.monotonic() > give_up:
                    raise Refused(f"{replica.center}/{replica.replica}: snapshot {snapshot} stays {outcome['state']}")
            return outcome, replica.solution(snapshot, outcome)

        self.submit(replica, snapshot, measured_at, body)
        return first_success(self.from_replica(replica), read_at, 0)
