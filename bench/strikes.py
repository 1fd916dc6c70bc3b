"""What one replica that fails in the course of a snapshot adds to it."""

from __future__ import annotations

import os
import signal
import statistics
import sys
from collections.abc import Callable
from threading import Timer

from bench.measure import Figures, Run
from harness.physics import expect
from harness.replica import Replica


def time_strikes(run: Run, count: int) -> Figures:
    """Pauses and kills take turns. They hit the busiest center's replicas, at moments spread over the snapshot."""
    federation = run.federation
    victims = max(federation.centers.values(), key=lambda replicas: sum(map(Replica.cpu_s, replicas)))
    calm_s = statistics.median(each.latency_s for each in list(run.publications.values())[1:])
    strikes: list[Figures] = []
    for turn in range(count):
        victim, at_s = victims[turn % len(victims)], calm_s * (turn + 0.5) / count
        kind = "kill" if turn % 2 else "pause"
        if kind == "kill":
            latency_s = _latency_with(run, at_s, federation.kill, victim)
            federation.restart([victim])
        else:
            try:
                latency_s = _latency_with(run, at_s, lambda replica: os.kill(replica.pid, signal.SIGSTOP), victim)
            finally:
                os.kill(victim.pid, signal.SIGCONT)
        federation.await_in_step(victim.center)
        after_s = run.publish_next().latency_s  # It warms the victim up again.
        strikes.append({"kind": kind, "at_s": at_s, "latency_s": latency_s, "next_snapshot_s": after_s})
        print(f"a {kind} at {at_s:.2f} s: {latency_s:.2f} s, and then {after_s:.2f} s", file=sys.stderr)
    worst_s = max(each["latency_s"] for each in strikes)
    return {"strikes": strikes, "calm_s": calm_s, "most_added_by_a_strike_s": worst_s - calm_s}


def _latency_with(run: Run, at_s: float, strike: Callable[[Replica], None], victim: Replica) -> float:
    timer = Timer(at_s, strike, [victim])
    timer.start()
    try:
        publication = run.publish_next()
    finally:
        timer.join()
    expect(publication.solution is not None, f"one replica's failure got a snapshot refused: {publication.outcome}")
    return publication.latency_s
