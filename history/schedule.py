"""Strikes with one fault after another, in an order that the seed fixes."""

from __future__ import annotations

import itertools
import random
import time
from collections.abc import Iterator

from history.client import Node
from history.database_mishaps import DatabaseMishaps
from history.episode import Episode
from history.faults import Faults
from history.lost_disks import LostDisks
from history.machines import Machine
from history.mishaps import Mishaps
from history.record import Recorder, clock, now_s
from history.troubles import Troubles
from history.workload import Workload

EPISODES: dict[str, type[Episode]] = {
    name: kind for kind in (Faults, LostDisks) for name in vars(kind) if not name.startswith("_")
}
NAMES = list(EPISODES)
MISHAPS = [name for name in vars(Mishaps) if not name.startswith("_")]
DATABASE_MISHAPS = [name for name in vars(DatabaseMishaps) if not name.startswith("_")]
TROUBLES = [name for name in vars(Troubles) if not name.startswith("_")]
"""These three kinds strike only when they are named."""
EPISODES |= dict.fromkeys(MISHAPS, Mishaps) | dict.fromkeys(DATABASE_MISHAPS, DatabaseMishaps)
EPISODES |= dict.fromkeys(TROUBLES, Troubles)


def _shuffled(names: list[str], draw: random.Random, seconds: float | None) -> Iterator[str]:
    """Every fault once or, given a time, round after round."""
    end_s = now_s() + (seconds or 0)
    for _ in itertools.count() if seconds else range(1):
        for name in draw.sample(names, len(names)):
            if seconds and now_s() > end_s:
                return
            yield name


def _await_publication(node: Node, recorder: Recorder, deadline_s: float) -> None:
    """A fault that struck while a snapshot waited out its deadline would meet no solve."""
    give_up_s, seen = now_s() + 2 * deadline_s, set[int]()
    while len(seen) < 2 and now_s() < give_up_s:
        if (call := node.call(recorder, "latest", 0, deadline_s, {})).ok:
            seen.add(call.snapshot)
        time.sleep(0.05)


def strike(
    machines: list[Machine], workload: Workload, names: list[str], seed: int, seconds: float | None, silence_s: float
) -> None:
    draw, recorder, deadline_s = random.Random(f"faults {seed}"), workload.recorder, workload.deadline_s
    for name in _shuffled(names, draw, seconds):
        _await_publication(machines[0].node, recorder, deadline_s)
        time.sleep(draw.uniform(0.05, 0.2) * deadline_s)
        fault = EPISODES[name](machines, workload, random.Random(draw.random()), name, silence_s)()
        recorder.add(fault)
        print(clock(fault.start_s), name, f"{fault.end_s - fault.start_s:.1f} s", *fault.complaints, flush=True)
        if any("not healthy" in complaint for complaint in fault.complaints):
            return  # A further fault might break the assumption.
