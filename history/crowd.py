"""What all clients share: the replicas that they know of, the record, and threads."""

from __future__ import annotations

import itertools
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from history.client import Node
from history.record import Recorder, now_s

PATIENCE_S = 120
RETRY_S = 0.05


class Crowd:
    def __init__(self, recorder: Recorder, deadline_s: float) -> None:
        self.recorder, self.deadline_s = recorder, deadline_s
        self.nodes: dict[str, Node] = {}
        self.former_centers: set[str] = set()

    def meet(self, nodes: Iterable[Node]) -> list[str]:
        """Gives the names that are new. A known one may have moved."""
        known = self.nodes
        self.nodes = known | {node.name: node for node in nodes}
        return [name for name in self.nodes if name not in known]

    def replicas(self, *centers: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.center in centers]

    def neighbours_token(self, center: str) -> str:
        return next(node for node in self.nodes.values() if node.center != center).saved_token("admin")

    def in_turn(self, center: str, first: int, patience_s: float) -> Iterator[Node]:
        """The center's replicas, round and round, for a caller that stops at its first success."""
        give_up_s = now_s() + patience_s
        for turn in itertools.count(1):
            replicas = self.replicas(center)
            yield replicas[(first + turn) % len(replicas)]
            if turn % len(replicas) == 0:
                time.sleep(RETRY_S * min(turn / len(replicas), 5))
            if now_s() > give_up_s or center in self.former_centers:
                return


class Tasks:
    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(2048)
        self._started: list[Future[Any]] = []

    def start(self, task: Callable[..., Any], *arguments: object) -> Future[Any]:
        self._started.append(future := self._threads.submit(task, *arguments))
        return future

    def finish(self) -> None:
        """Waits for those that they start too, and raises what any has raised."""
        while self._started:
            self._started.pop().result()


def await_health(nodes: list[Node]) -> list[str]:
    """Gives those that are still not healthy."""
    give_up_s = now_s() + PATIENCE_S
    while (waiting := [node.name for node in nodes if not node.is_healthy()]) and now_s() < give_up_s:
        time.sleep(RETRY_S)
    return waiting
