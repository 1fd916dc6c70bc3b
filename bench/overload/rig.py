"""Real replicas behind the switch, with clocks slowed until each center has a given share of a core."""

from __future__ import annotations

import json
import os
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from bench.overload.controls import Controls
from bench.overload.network import Network, address, compiled
from bench.wide.remote import RemoteFederation, RemoteReplica
from harness.federation import Program
from harness.replica import Refused, Replica, at_once

ROUND_TRIP_S = 0.04
GIVE_UP_S = 90
"""By the slowed clock, for a start or an outcome."""


@dataclass(frozen=True)
class Means:
    """What each center has."""

    cores: float
    mbit_s: float
    loss: float = 0
    """The share of the first center's packets that are lost, each way."""


@dataclass(frozen=True)
class Layout:
    replicas: int = 3
    narrow_every: int = 0
    """Every so-many-th center has a tenth of the link, and is 150 ms away. All links are then capped each way."""
    split_options: tuple[str, ...] = ()


USUAL_LAYOUT = Layout()


class Rig(RemoteFederation):
    """Its processes end with this one's namespace of process IDs."""

    def __init__(
        self, program: Program, study: Path, centers: int, means: Means, scratch: Path, layout: Layout = USUAL_LAYOUT
    ) -> None:
        self._center_count = centers
        # The switch and the client keep a core, or the network would slow down along with the replicas.
        own_core, *self._cores = sorted(os.sched_getaffinity(0))
        if not self._cores:
            raise Refused("the rig needs two cores or more")
        os.sched_setaffinity(0, {own_core})
        slowdown = self._slowdown(means)
        self.controls = Controls(scratch / "controls", ROUND_TRIP_S, slowdown, means.mbit_s, layout.narrow_every)
        self.network = Network(centers, scratch, self.controls.environment)
        hosts, folder = scratch / "hosts", scratch / "federation"
        hosts.write_text("".join(f"{address(host)}\n" * layout.replicas for host in self.network.hosts))
        placed = ("--hosts", hosts, "--replicas", layout.replicas, "--base-port", 10000)
        program.succeed("split", study, folder, *placed, *layout.split_options)
        super().__init__(folder)
        self.program = program
        self._preloaded = {"LD_PRELOAD": str(compiled("slow_clock.c", scratch, "-shared", "-fPIC"))}
        self.provide(means)

    def _slowdown(self, means: Means) -> float:
        slowdown = self._center_count * means.cores / len(self._cores)
        if slowdown < 1:
            raise Refused(f"{means.cores} cores for each center are fewer than this process has; use taskset")
        return slowdown

    def provide(self, means: Means) -> None:
        self.controls.change(self._slowdown(means), means.mbit_s, means.loss)
        self.network.slow_retransmissions(self.controls.slowdown)

    def machine_of(self, replica: Replica) -> tuple[int, dict[str, str]]:
        """Its threads, and what it needs in its environment."""
        return 2, self._preloaded

    def _start(self, host: int, replica: Replica) -> None:
        threads, preloaded = self.machine_of(replica)
        settings = self.folder / "centers" / replica.center / f"replica-{replica.replica}.toml"
        settings.write_text(f"threads = {threads}\n{settings.read_text()}")
        pinning = ["taskset", "--cpu-list", ",".join(map(str, self._cores))]
        command = [*self.network.entering(host), *pinning, str(self.program.path), "node", "--config", str(settings)]
        environment = os.environ | self.controls.environment | preloaded
        with settings.with_suffix(".log").open("wb") as log:
            replica.pid = subprocess.Popen(command, stdout=log, stderr=log, env=environment).pid

    def start_all(self, one_by_one: bool) -> None:
        """From the last center to the first, since the lower of two replicas dials."""
        started = 0
        for host in reversed(self.network.hosts):
            replicas = [each for each in self.remotes if urlsplit(each.url).hostname == address(host)]
            for replica in replicas:
                self._start(host, replica)
            started += len(replicas)
            give_up_s = self.controls.now_s() + GIVE_UP_S
            while one_by_one and replicas[0].metrics()["connected_peers"] < started * 0.8 - 1:
                self._expect_before(give_up_s, f"{replicas[0].center} is not connected")
                time.sleep(0.1)
        give_up_s = self.controls.now_s() + GIVE_UP_S
        for replica in self.remotes:
            while not replica.is_healthy():
                self._expect_before(give_up_s, f"{replica.center}/{replica.replica} is not healthy")
                time.sleep(0.5)

    def _expect_before(self, give_up_s: float, otherwise: str) -> None:
        if self.controls.now_s() > give_up_s:
            raise Refused(f"{otherwise} after {GIVE_UP_S} s")

    def load_models(self, one_by_one: bool) -> None:
        """Returns once the ledger has them all, so that no snapshot's count includes their messages."""

        def load(replica: Replica) -> None:
            folder = self.folder / "centers" / replica.center
            files = {"case": "model.m", "contingencies": "contingencies.csv"}
            body = json.dumps({name: (folder / file).read_text() for name, file in files.items()}).encode()
            admin = replace(replica, token=(folder / "keys/admin.token").read_text().strip())
            admin.succeed("POST", "/v1/models", body)
            admin.hang_up()

        loaders = self.one_per_center()
        for group in [[each] for each in loaders] if one_by_one else [loaders]:
            wanted = self.replicas[0].metric("ledger_position") + len(group)
            at_once(group, load)
            give_up_s = self.controls.now_s() + GIVE_UP_S
            while self.replicas[0].metric("ledger_position") < wanted:
                self._expect_before(give_up_s, "the models are not in the ledger")
                time.sleep(0.2)

    def submit_and_read(self, replica: Replica, snapshot: int, measured_at: str, body: bytes) -> tuple[Any, bytes]:
        """At one replica, and with the time of the slowed clock."""
        give_up_s = self.controls.now_s() + GIVE_UP_S
        replica.submit(snapshot, self.controls.wall_time(), body)
        path = f"/v1/snapshots/{snapshot}?wait=2"
        while (outcome := replica.get(path))["state"] not in ("published", "incomplete"):
            self._expect_before(give_up_s, f"snapshot {snapshot} has no outcome")
        return outcome, replica.solution(snapshot, outcome)

    def _submit_and_read_at_either(
        self, replica: Replica, snapshot: int, measured_at: str, body: bytes
    ) -> tuple[Any, bytes]:
        """The wait before a client turns to a sibling is not slowed."""
        return self.submit_and_read(replica, snapshot, measured_at, body)

    def totals(self) -> Counter[str]:
        """Every metric, summed over the replicas."""
        totals: Counter[str] = Counter()
        for metrics in at_once(self.remotes, RemoteReplica.metrics):
            totals.update(metrics)
        return totals
