"""Every center's clients. They know nothing of the faults, and judge nothing."""

from __future__ import annotations

import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from history.client import Node
from history.inputs import Inputs, fingerprint
from history.record import Call, Recorder, Run, now_s

PATIENCE_S = 120
RETRY_S = 0.05
AREA_LISTS = {"lists": "buses,generators,ties,contingencies,violations"}
FINAL_SNAPSHOTS = 3
FINAL_READS = 100
FINAL_AREA_READS = 8
STEPS = {"plain": 66, "rivals": 12, "burst": 8, "new model": 6, "partial": 7.5, "withheld": 0.5}


@dataclass(frozen=True)
class Pace:
    period_s: float
    """The least time from one snapshot to the next, which also waits for the outcome."""
    inspect_every: int
    """Every center's voltages are recorded for one snapshot in so many."""


class Workload:
    def __init__(self, federation: Path, nodes: list[Node], recorder: Recorder, run: Run, pace: Pace) -> None:
        self._nodes, self._recorder, self._run, self._pace = nodes, recorder, run, pace
        self._centers = {center: [node for node in nodes if node.center == center] for center in run.replicas}
        self._inputs = {center: Inputs(federation, center, run.seed) for center in run.replicas}
        self._models: dict[str, list[str]] = {center: [] for center in run.replicas}
        self._random = random.Random(f"workload {run.seed}")
        self._last_id = 0
        self._published: list[int] = []
        self._outcomes: dict[int, threading.Event] = {}
        self._inspected: dict[int, str | None] = {}
        self._stopping = threading.Event()
        self._threads = ThreadPoolExecutor(2048)
        self._tasks: list[Future[Any]] = []

    @contextmanager
    def running(self) -> Iterator[None]:
        """Loads the federation during the block, which must leave no fault in force. Then reads everything back."""
        try:
            if not all(self._threads.map(lambda center: self._post_model(center, 1, PATIENCE_S), self._centers)):
                raise TimeoutError("some center took no model; its answers are in the record")
            for node in self._nodes:
                self._start(self._browse, node)
                self._start(self._listen, node)
            self._start(self._drive)
            yield
        finally:
            self._stopping.set()
        self._finish_tasks()
        self._read_back()

    def _start(self, task: Callable[..., object], *arguments: object) -> None:
        self._tasks.append(self._threads.submit(task, *arguments))

    def _finish_tasks(self) -> None:
        while self._tasks:
            self._tasks.pop().result()

    def _call(self, node: Node, what: str, snapshot: int, **query: object) -> Call:
        return node.call(self._recorder, what, snapshot, 2 * self._run.deadline_s, query)

    def _in_turn(self, center: str, first: int, patience_s: float) -> Iterator[Node]:
        """The center's replicas, round and round, for a caller that stops at its first success."""
        replicas, give_up_s = self._centers[center], now_s() + patience_s
        for turn in itertools.takewhile(lambda _: now_s() < give_up_s, itertools.count(1)):
            yield replicas[(first + turn) % len(replicas)]
            if turn % len(replicas) == 0:
                time.sleep(RETRY_S * min(turn / len(replicas), 5))

    def _drive(self) -> None:
        while not self._stopping.is_set():
            next_s = now_s() + self._pace.period_s
            self._step(self._random.choices(list(STEPS), list(STEPS.values()))[0])
            self._stopping.wait(next_s - now_s())

    def _step(self, kind: str) -> None:
        """Draws the same numbers whatever the answers were, so that a seed gives the same steps."""
        draw = random.Random(self._random.random())
        chosen = draw.choice(list(self._centers))
        snapshots = [self._last_id + 1 + index for index in range(4 if kind == "burst" else 1)]
        self._last_id = snapshots[-1]
        self._outcomes |= {snapshot: threading.Event() for snapshot in snapshots}
        measured_at = datetime.fromtimestamp(now_s() - 1, UTC).isoformat(timespec="milliseconds")
        if kind == "new model":
            self._start(self._post_model, chosen, round(draw.uniform(0.93, 1.03), 4), self._run.deadline_s)
        submissions = []
        for center, models in self._models.items():
            step = kind if center == chosen else "plain"
            for snapshot in draw.sample(snapshots, len(snapshots)):
                model = models[-1] if draw.random() < 0.8 else models[int(draw.random() * len(models))]
                query = {"measured_at": measured_at, "model_version": model}
                query |= {"partial": "true"} if step == "partial" else {}
                first = draw.randrange(len(self._centers[center]))
                for draft in range({"withheld": 0, "rivals": 2}.get(step, 1)):
                    body = self._inputs[center].snapshot(snapshot, draft)
                    submissions.append((center, snapshot, draft, query, body, first + draft))
        for submission in submissions:
            self._start(self._submit_and_follow, *submission)
        give_up_s = now_s() + 2 * self._run.deadline_s
        for snapshot in snapshots:
            self._outcomes[snapshot].wait(give_up_s - now_s())

    def _post_model(self, center: str, impedance_scale: float, patience_s: float) -> bool:
        body, recipe = self._inputs[center].model(impedance_scale), {"impedance_scale": impedance_scale}
        for node in self._in_turn(center, self._last_id, patience_s):
            if (call := node.call(self._recorder, "model", 0, self._run.deadline_s, {}, body, recipe)).ok:
                self._models[center].append(call.answer["model_version"])
                return True
        return False

    def _submit(self, center: str, snapshot: int, draft: int, query: dict[str, str], body: bytes, first: int) -> bool:
        recipe = {"draft": draft, "fingerprint": fingerprint(body)}
        for node in self._in_turn(center, first, 2 * self._run.deadline_s):
            call = node.call(self._recorder, "submit", snapshot, self._run.deadline_s / 6, query, body, recipe)
            if call.ok or call.status in (409, 410):
                return call.ok
        return False

    def _submit_and_follow(
        self, center: str, snapshot: int, draft: int, query: dict[str, str], body: bytes, first: int
    ) -> None:
        if not self._submit(center, snapshot, draft, query, body, first):
            return
        for node in self._in_turn(center, first, 3 * self._run.deadline_s):
            call = node.call(self._recorder, "state", snapshot, 1.5, {"wait": 1})
            if call.answer.get("state") in ("published", "incomplete"):
                self._outcomes[snapshot].set()
                break
        if call.answer.get("state") == "published":
            self._follow(node, snapshot)
        if random.random() < 0.2:  # A confirmed submission outlives whatever has happened since.
            self._stopping.wait(random.uniform(0, self._run.deadline_s))
            self._submit(center, snapshot, 2, query, self._inputs[center].snapshot(snapshot, 2), first + 1)
            self._submit(center, snapshot, draft, query, body, first + 2)

    def _follow(self, node: Node, snapshot: int) -> None:
        """Right after a publication is when a sibling is most likely to be behind."""
        self._call(node, "solution", snapshot)
        self._call(node, "latest", 0)
        for sibling in self._centers[node.center]:
            if sibling is not node:
                self._start(self._call, sibling, *random.choice((("latest", 0), ("solution", snapshot))))
        if snapshot not in self._published[-50:]:
            self._published.append(snapshot)
        if snapshot % self._pace.inspect_every == 0:
            self._inspect(node.center, snapshot, node.replica)

    def _insist(self, center: str, first: int, what: str, snapshot: int, **query: object) -> Call:
        for node in self._in_turn(center, first, 3 * self._run.deadline_s):
            if (call := self._call(node, what, snapshot, **query)).status not in (0, 404, 503):
                break
        return call

    def _inspect(self, center: str, snapshot: int, first: int) -> None:
        """Reads the base case and, for every third, the state after one outage, the same at every center."""
        self._insist(center, first, "area", snapshot, **AREA_LISTS)
        key = None
        if snapshot // self._pace.inspect_every % 3 == 0:
            page = self._insist(center, first, "page", snapshot, status="solved", offset=snapshot % 29, limit=1)
            key = next((entry["key"] for entry in page.answer.get("contingencies", [])), None)
        self._insist(center, first, "contingencies", snapshot)
        if key := self._inspected.setdefault(snapshot, key):
            self._insist(center, first + 1, "area", snapshot, contingency=key, **AREA_LISTS)

    def _browse(self, node: Node) -> None:
        while not self._stopping.wait(random.uniform(0, self._pace.period_s)):
            old = random.choice(self._published[-random.choice((3, 30, 10**6)) :] or [1])
            what, snapshot, query = random.choice(
                [
                    *[("latest", 0, {})] * 3,
                    ("latest", 0, {"allow_stale": "true"}),
                    ("solution", old, {}),
                    ("solution", self._last_id or 1, {}),
                    ("contingencies", old, {}),
                    ("state", random.randint(max(old - 5, 1), self._last_id + 5), {}),
                ]
            )
            self._call(node, what, snapshot, **query)

    def _listen(self, node: Node) -> None:
        after = 0
        while not self._stopping.wait(4 * RETRY_S):
            for event in node.events(self._recorder, after):
                after = event.answer["id"] if event else after
                if self._stopping.is_set():
                    return

    def _read_back(self) -> None:
        """Publishes a few more, then has every replica tell the whole history and serve a sample of it."""
        give_up_s = now_s() + PATIENCE_S
        while not all(self._threads.map(Node.is_healthy, self._nodes)) and now_s() < give_up_s:
            time.sleep(RETRY_S)
        for _ in range(FINAL_SNAPSHOTS):
            self._step("plain")
            self._finish_tasks()
        for node in self._nodes:
            node.final = True
            self._start(self._read_back_at, node)
        self._finish_tasks()

    def _read_back_at(self, node: Node) -> None:
        def insist(what: str, snapshot: int, **query: object) -> None:
            while self._call(node, what, snapshot, **query).status in (0, 503) and now_s() < give_up_s:
                time.sleep(4 * RETRY_S)

        give_up_s = now_s() + PATIENCE_S
        insist("state", self._last_id, wait=1)
        insist("latest", 0)
        for event in node.events(self._recorder, 0):
            if now_s() > give_up_s or (event and event.snapshot == self._last_id):
                break
        for snapshot in random.sample(self._published, min(len(self._published), FINAL_READS)):
            insist("solution", snapshot)
            insist("contingencies", snapshot)
        for snapshot in random.sample(list(self._inspected), min(len(self._inspected), FINAL_AREA_READS)):
            insist("area", snapshot, **AREA_LISTS)
            if key := self._inspected[snapshot]:
                insist("area", snapshot, contingency=key, **AREA_LISTS)
