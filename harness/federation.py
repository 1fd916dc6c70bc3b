"""A federation of real processes on this machine."""

from __future__ import annotations

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, fields, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from harness.physics import expect
from harness.processes import describe_end, spawn
from harness.replica import PATIENCE_S, Refused, Replica, at_once, first_to_answer, wait_until


@dataclass(frozen=True)
class Program:
    path: Path

    @property
    def importers_python(self) -> Path:
        """It has PowSyBl, PowerIO and pandapower, after `make importer`."""
        return self.path.resolve().parents[1] / "lib/tieline/importer/python"

    def run(self, *words: object) -> subprocess.CompletedProcess[str]:
        command = [str(word) for word in (self.path, *words)]
        return subprocess.run(command, capture_output=True, text=True, timeout=3 * PATIENCE_S, check=False)

    def succeed(self, *words: object) -> str:
        result = self.run(*words)
        if result.returncode != 0:
            raise Refused(f"tieline {words[0]} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout


def now() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


@dataclass(frozen=True)
class Publication:
    latency_s: float
    """From the start of the last center's submission until every center has read the solution, or its refusal."""
    outcome: Any
    solution: Any
    """None unless published."""


class Federation:
    def __init__(self, program: Program, folder: Path) -> None:
        self.program = program
        self.folder = folder
        self.replicas: list[Replica] = []
        self._model_queries: dict[str, str] = {}
        self._children: list[subprocess.Popen[bytes]] = []
        self._names: dict[int, str] = {}
        self._killed: set[int] = set()

    @property
    def centers(self) -> dict[str, list[Replica]]:
        names = dict.fromkeys(replica.center for replica in self.replicas)
        return {name: [replica for replica in self.replicas if replica.center == name] for name in names}

    def one_per_center(self, turn: int = 0) -> list[Replica]:
        return [replicas[turn % len(replicas)] for replicas in self.centers.values()]

    def up(self, *options: object) -> None:
        try:
            self.program.succeed("up", self.folder, *options)
        finally:
            with suppress(FileNotFoundError):
                names = [each.name for each in fields(Replica) if each.init]
                entries = json.loads((self.folder / "nodes.json").read_text())
                self.replicas = [Replica(**{name: entry[name] for name in names}) for entry in entries]

    def down(self) -> None:
        for child in self._children:
            child.terminate()
            child.wait(PATIENCE_S)
        for replica in self.replicas:
            replica.hang_up()
        self.program.succeed("down", self.folder)

    def kill(self, replica: Replica) -> None:
        replica.hang_up()
        if replica.is_running():
            self._killed.add(replica.pid)
            os.kill(replica.pid, signal.SIGKILL)
            wait_until(replica.has_ended, f"process {replica.pid} is gone")

    def start(self, replicas: Sequence[Replica], environment: Mapping[str, str] | None = None) -> None:
        """Starts killed replicas with their own commands."""
        for replica in replicas:
            with (self.folder / f"restarted-{replica.center}-{replica.replica}.log").open("ab") as log:
                self._children.append(spawn(replica.command, log, environment))
            replica.pid = self._children[-1].pid
            self._names[replica.pid] = f"{replica.center}/{replica.replica}"

    def ends(self) -> list[str]:
        """Of the replicas that `kill` did not end. Only its parent learns how a process has ended, and `up` is gone."""
        ended = {child.pid: describe_end(code) for child in self._children if (code := child.poll()) is not None}
        names = {each.pid: f"{each.center}/{each.replica}" for each in self.replicas if each.pid and each.has_ended()}
        names |= {pid: self._names[pid] for pid in ended}
        return [
            f"{name} (process {pid}) {ended.get(pid, 'has ended')}"
            for pid, name in names.items()
            if pid not in self._killed
        ]

    def restart(self, replicas: Sequence[Replica], environment: Mapping[str, str] | None = None) -> None:
        """Starts them, and waits until they serve."""
        self.start(replicas, environment)
        wait_until(lambda: all(replica.is_healthy() for replica in replicas), "the restarted replicas are healthy")

    def await_in_step(self, center: str) -> None:
        """A replica that was late for a write is excused for a while. Until then a start may need every sibling."""
        replicas = self.centers[center]
        wait_until(lambda: not any(each.get("/v1/status")["excused"] for each in replicas), "all are in step")

    def snapshot_files(self, number: int) -> dict[str, bytes]:
        """By center."""
        return {
            name: (self.folder / "centers" / name / f"snapshots/{number}.csv").read_bytes() for name in self.centers
        }

    def load_another_model(self, center: str) -> str:
        """The same network with its outages in reverse, which is a new version. Later submissions name it."""
        folder = self.folder / "centers" / center
        header, *rows = (folder / "contingencies.csv").read_text().splitlines()
        (model,) = folder.glob("model.*")
        files = {"case": model.read_text(), "contingencies": "\n".join([header, *rows[::-1], ""])}
        admin = replace(self.centers[center][0], token=(folder / "keys/admin.token").read_text().strip())
        path = f"/v1/models?rank={admin.get('/v1/models/ranks')['next_rank']}"
        version: str = admin.succeed("POST", path, json.dumps(files).encode()).json()["model_version"]
        admin.hang_up()
        self._model_queries[center] = f"&model_version={version}"
        return version

    def submit_and_read(self, replica: Replica, snapshot: int, measured_at: str, body: bytes) -> tuple[Any, bytes]:
        replica.submit(snapshot, measured_at, body, self._model_queries.get(replica.center, ""))
        outcome = replica.outcome(snapshot)
        return outcome, replica.solution(snapshot, outcome)

    def _submit_and_read_at_either(
        self, replica: Replica, snapshot: int, measured_at: str, body: bytes
    ) -> tuple[Any, bytes]:
        """As a center's own client would, it does not wait for a replica that has failed."""
        replicas = self.centers[replica.center]
        both = [replica, *(each for each in replicas if each is not replica)][:2]
        query = self._model_queries.get(replica.center, "")
        both, _ = first_to_answer(both, lambda each: each.submit(snapshot, measured_at, body, query))
        both, outcome = first_to_answer(both, lambda each: each.outcome(snapshot))
        return outcome, first_to_answer(both, lambda each: each.solution(snapshot, outcome))[1]

    def publish(
        self,
        snapshot: int,
        files: Mapping[str, bytes],
        through: Sequence[Replica] = (),
        turns_to_siblings: bool = False,
    ) -> Publication:
        """Submits each center's file at once, through one of its replicas, and reads the result there."""
        measured_at = now()
        submit_and_read = self._submit_and_read_at_either if turns_to_siblings else self.submit_and_read

        def timed(replica: Replica) -> tuple[float, float, Any, bytes]:
            started = time.perf_counter()
            outcome, body = submit_and_read(replica, snapshot, measured_at, files[replica.center])
            return started, time.perf_counter(), outcome, body

        starts, ends, outcomes, bodies = zip(*at_once(through or self.one_per_center(snapshot), timed), strict=True)
        solutions = [json.loads(body)["solution"] for body in bodies]
        expect(all(each == solutions[0] for each in solutions), f"centers differ on snapshot {snapshot}: {outcomes}")
        expect(solutions[0] is None or int(solutions[0]["snapshot"]) == snapshot, f"solution {snapshot} names another")
        return Publication(max(ends) - max(starts), outcomes[0], solutions[0])

    @contextmanager
    def running(self) -> Iterator[Federation]:
        """Runs the replicas for the length of the block. No process outlives it, and a failure says which had ended."""
        with _interrupted_by_sigterm():
            try:
                self.up()
                yield self
            except Exception as failure:
                for end in self.ends():
                    failure.add_note(end)
                raise
            finally:
                with suppress(Refused, subprocess.TimeoutExpired):
                    self.down()
                for replica in self.replicas:
                    self.kill(replica)


@contextmanager
def _interrupted_by_sigterm() -> Iterator[None]:
    """So that a timeout cleans up too. Only the main thread can ask for it, and pytest-xdist may use another."""
    with ExitStack() as stack:
        if threading.current_thread() is threading.main_thread():
            stack.callback(signal.signal, signal.SIGTERM, signal.signal(signal.SIGTERM, signal.default_int_handler))
        yield


def split(program: Program, study: Path, folder: Path, *options: object) -> Federation:
    program.succeed("split", study, folder, *options)
    return Federation(program, folder)
