"""The clients that read. They know nothing of the faults, and judge nothing."""

from __future__ import annotations

import random
import threading
import time
from collections.abc import Iterable

from history.client import Node
from history.crowd import PATIENCE_S, RETRY_S, Crowd, Tasks
from history.record import Call, Ending, now_s

AREA_LISTS = {"lists": "buses,generators,dc_terminals,ties,contingencies,violations,losses,no_solution"}
"""All but the branches, which would treble the record."""
PROBE_S = 0.5
FINAL_READS = 100
FINAL_AREA_READS = 8
SOLVED = {"status": "solved"}
OUTAGE_FILTERS = (SOLVED, {"islanding": "true"}, SOLVED, {"overloading": "true"})


class Readers:
    def __init__(self, crowd: Crowd, period_s: float, inspect_every: int) -> None:
        self._crowd, self._period_s, self._inspect_every = crowd, period_s, inspect_every
        self.last_id = 0
        self.stopping = threading.Event()
        self.published: dict[int, list[str]] = {}
        """With the centers that took part."""
        self._inspected: dict[int, str | None] = {}
        self._tasks = Tasks()

    @property
    def watched(self) -> list[str]:
        return list(self._crowd.nodes)

    def watch(self, nodes: Iterable[Node]) -> None:
        for name in self._crowd.meet(nodes):
            self._tasks.start(self._browse, name)
            self._tasks.start(self._listen, name)
            self._tasks.start(self._probe, name)

    def follow(self, node: Node, snapshot: int, members: list[str]) -> None:
        """Right after a publication is when a sibling is most likely to be behind."""
        self._read(node, "solution", snapshot)
        self._read(node, "latest", 0)
        for sibling in self._crowd.replicas(node.center):
            if sibling is not node:
                self._tasks.start(self._read, sibling, *random.choice((("latest", 0), ("solution", snapshot))))
        self.published[snapshot] = members
        if snapshot % self._inspect_every == 0:
            self._inspect(node.center, snapshot, node.replica)

    def _read(self, node: Node, what: str, snapshot: int, **query: object) -> Call:
        return node.call(self._crowd.recorder, what, snapshot, 2 * self._crowd.deadline_s, query)

    def _insist(self, center: str, first: int, what: str, snapshot: int, **query: object) -> Call:
        for node in self._crowd.in_turn(center, first, 3 * self._crowd.deadline_s):
            if (call := self._read(node, what, snapshot, **query)).status not in (0, 401, 404, 503):
                break
        return call

    def _inspect(self, center: str, snapshot: int, first: int) -> None:
        """Reads the base case and, for every third, the state after one outage, the same at every center."""
        self._insist(center, first, "area", snapshot, **AREA_LISTS)
        key = self._pick_outage(center, snapshot, first) if snapshot // self._inspect_every % 3 == 0 else None
        self._insist(center, first, "contingencies", snapshot)
        if key := self._inspected.setdefault(snapshot, key):
            self._insist(center, first + 1, "area", snapshot, contingency=key, **AREA_LISTS)
            self._inspect_collapses(center, snapshot, first)

    def _inspect_collapses(self, center: str, snapshot: int, first: int) -> None:
        if count := self._insist(center, first, "page", snapshot, limit=1, status="no_solution").answer.get("matching"):
            offset = random.Random(snapshot).randrange(count)
            page = self._insist(center, first, "page", snapshot, limit=3, offset=offset, order="margin").answer
            for entry in (entry for entry in page.get("contingencies", []) if entry["reason"] == "collapse"):
                query = {"contingency": entry["key"], "last_state": "true", "lists": "buses,ties"}
                self._insist(center, first + 2, "last state", snapshot, **query)

    def _pick_outage(self, center: str, snapshot: int, first: int) -> str | None:
        draw = random.Random(snapshot)
        for wanted in (draw.choice(OUTAGE_FILTERS), SOLVED):
            if count := self._insist(center, first, "page", snapshot, limit=1, **wanted).answer.get("matching"):
                page = self._insist(center, first, "page", snapshot, limit=1, offset=draw.randrange(count), **wanted)
                return next((entry["key"] for entry in page.answer.get("contingencies", [])), None)
        return None

    def _browse(self, name: str) -> None:
        while not self.stopping.wait(random.uniform(0, self._period_s)):
            old = random.choice(list(self.published)[-random.choice((3, 30, 10**6)) :] or [1])
            what, snapshot, query = random.choice(
                [
                    *[("latest", 0, {})] * 3,
                    ("latest", 0, {"allow_stale": "true"}),
                    ("solution", old, {}),
                    ("solution", self.last_id or 1, {}),
                    ("contingencies", old, {}),
                    ("state", random.randint(max(old - 5, 1), self.last_id + 5), {}),
                ]
            )
            self._read(self._crowd.nodes[name], what, snapshot, **query)

    def _probe(self, name: str) -> None:
        """As a load balancer does."""
        while not self.stopping.wait(random.uniform(0, 2 * PROBE_S)):
            self._read(self._crowd.nodes[name], "health", 0)

    def _listen(self, name: str) -> None:
        after = "0"
        while not self.stopping.wait(4 * RETRY_S):
            for event in self._crowd.nodes[name].events(self._crowd.recorder, after):
                after = event.answer["id"] if event else after
                if self.stopping.is_set():
                    return

    def read_back(self, nodes: list[Node]) -> None:
        """Has each replica tell the whole history, and serve a sample of it."""
        self._tasks.finish()
        self._crowd.recorder.add(Ending([node.name for node in nodes], self.last_id))
        for node in nodes:
            node.final = True
            self._tasks.start(self._read_back_at, node)
        self._tasks.finish()

    def _read_back_at(self, node: Node) -> None:
        def insist(what: str, snapshot: int, **query: object) -> None:
            while self._read(node, what, snapshot, **query).status in (0, 503) and now_s() < give_up_s:
                time.sleep(4 * RETRY_S)

        def sample(snapshots: Iterable[int], count: int) -> list[int]:
            own = [snapshot for snapshot in snapshots if node.center in self.published[snapshot]]
            return random.sample(own, min(len(own), count))

        give_up_s = now_s() + PATIENCE_S
        insist("state", self.last_id, wait=1)
        insist("latest", 0)
        for event in node.events(self._crowd.recorder, "0"):
            if now_s() > give_up_s or (event and event.snapshot == self.last_id):
                break
        for snapshot in sample(self.published, FINAL_READS):
            insist("solution", snapshot)
            insist("contingencies", snapshot)
        for snapshot in sample(self._inspected, FINAL_AREA_READS):
            insist("area", snapshot, **AREA_LISTS)
            if key := self._inspected[snapshot]:
                insist("area", snapshot, contingency=key, **AREA_LISTS)
        for snapshot in sample([max(self._inspected)] if self._inspected else [], 1):
            insist("area", snapshot)
        insist("status", 0)
        token = self._crowd.neighbours_token(node.center)
        node.call(self._crowd.recorder, "trespass", self.last_id, self._crowd.deadline_s, {}, token=token)
