"""Runs against a remote federation. Costs come from the replicas' metrics."""

from __future__ import annotations

import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import pairwise
from multiprocessing import Process
from pathlib import Path

import numpy as np

from bench.measure import Figures, Run, percentiles
from bench.wide.remote import RemoteFederation, RemoteReplica, read_replica
from harness.federation import Publication
from harness.physics import Rules, expect
from harness.replica import Replica, at_once

COSTS = {
    "cpu_s": ("cpu_seconds", 1),
    "to_other_centers_mb": ("federation_sent_bytes_total", 1e-6),
    "to_siblings_mb": ("center_sent_bytes_total", 1e-6),
}
Metrics = Sequence[Counter[str]]


def labelled(metrics: Counter[str], name: str) -> dict[str, float]:
    return {key.split('"')[1]: value for key, value in metrics.items() if key.startswith(name + "{")}


def costs(centers: Sequence[str], before: Metrics, after: Metrics, snapshots: int) -> Figures:
    """For each snapshot, from each replica's center and metrics. One that restarted meanwhile counts too little."""
    by_center: dict[str, Counter[str]] = defaultdict(Counter)
    for center, early, late in zip(centers, before, after, strict=True):
        by_center[center] += late - early
    figures: Figures = {}
    for figure, (name, scale) in COSTS.items():
        values = [scale * grown[name] / snapshots for grown in by_center.values()]
        figures[figure] = {"mean_center": float(np.mean(values)), "largest_center": max(values)}
    ends: dict[str, float] = defaultdict(float)
    for grown in by_center.values():
        totals_s = labelled(grown, "snapshot_phase_seconds_sum")
        for phase, count in labelled(grown, "snapshot_phase_seconds_count").items():
            ends[phase] = max(ends[phase], 1e3 * totals_s.get(phase, 0) / count)
    events = labelled(sum(by_center.values(), Counter()), "events_total")
    return figures | {
        "phase_ends_ms": dict(sorted(ends.items(), key=lambda end: end[1])),
        "events": {event: count / snapshots for event, count in sorted(events.items())},
        "peak_memory_mb": max(each["peak_memory_bytes"] for each in after) / 1e6,
    }


class RemoteRun(Run):
    federation: RemoteFederation

    def readers(self, snapshot: int) -> list[Replica]:
        return self.federation.one_healthy_per_center()

    def check_answers(self, rules: Rules, every_outage: bool, snapshots: int, outages_each: int) -> Figures:
        """Starts again if a replica goes down while it is being read. A wrong answer is never tried again."""
        for _ in range(3):
            with suppress(OSError):
                return super().check_answers(rules, every_outage, snapshots, outages_each)
        return super().check_answers(rules, every_outage, snapshots, outages_each)

    def _metrics(self) -> Metrics:
        return at_once(self.federation.remotes, RemoteReplica.metrics)

    def _costs(self, before: Metrics, snapshots: int) -> Figures:
        return costs([each.center for each in self.federation.remotes], before, self._metrics(), snapshots)

    def _outcomes(self, timed: Sequence[Publication], published_at: Sequence[float]) -> Figures:
        expect(published_at, "no snapshot was published")
        outages = [each.solution["contingencies"] for each in timed if each.solution is not None]
        return {
            "snapshots": len(timed),
            "refused": dict(Counter(each.outcome["reason"] for each in timed if each.solution is None)),
            "outages": outages[0]["total"],
            "most_without_solution": max(each["no_solution"] for each in outages),
            "longest_gap_s": max((late - early for early, late in pairwise(published_at)), default=None),
        }

    def time_in_turn(self, count: int, most_s: float) -> Figures:
        """Each snapshot waits for the one before. The first is reported apart."""
        first = self.publish_next()
        before, stop_at = self._metrics(), time.monotonic() + most_s
        timed: list[Publication] = []
        published_at = [time.monotonic()]
        while len(timed) < count and time.monotonic() < stop_at:
            timed.append(self.publish_next())
            if timed[-1].solution is not None:
                published_at.append(time.monotonic())
            print(f"snapshot {max(self.publications)}: {timed[-1].latency_s:.3f} s", file=sys.stderr)
        return {
            **self._outcomes(timed, published_at[1:] and published_at),
            "first_snapshot_s": first.latency_s,
            **percentiles("publish_latency_s", [each.latency_s for each in timed]),
            **self._costs(before, len(timed)),
        }

    def time_overload(self, count: int, period_s: float) -> Figures:
        """Snapshots arrive on the clock, however far behind the federation is. The newest must be published."""
        self.publish_next()
        numbers = range(self.first_snapshot + 1, self.first_snapshot + 1 + count)
        files = {snapshot: self.workload.files(snapshot) for snapshot in numbers}
        before, started = self._metrics(), time.monotonic()

        def publish_when_due(snapshot: int) -> tuple[Publication, float]:
            time.sleep(max(0, started + (snapshot - numbers[0]) * period_s - time.monotonic()))
            return self.federation.publish(snapshot, files[snapshot]), time.monotonic()

        with ThreadPoolExecutor(count) as pool:
            results = list(pool.map(publish_when_due, numbers))
        self.publications |= {snapshot: each for snapshot, (each, _) in zip(numbers, results, strict=True)}
        expect(results[-1][0].solution is not None, "the newest snapshot was not published")
        published = [(each, at) for each, at in results if each.solution is not None]
        return {
            **self._outcomes([each for each, _ in results], [at for _, at in published]),
            **percentiles("publish_latency_s", [each.latency_s for each, _ in published]),
            **self._costs(before, len(published)),
        }


def _read_without_pause(settings_file: Path) -> None:
    replica = read_replica(settings_file)
    while True:
        latest = replica.call("GET", "/v1/solutions/latest")
        if latest.status == 200:
            for part in ("area", "contingencies"):
                replica.call("GET", f"/v1/solutions/{latest.json()['solution']['snapshot']}/{part}")


@contextmanager
def heavy_reading(federation: RemoteFederation, clients: int) -> Iterator[None]:
    """At the first center. Each client is a process, so that it takes no time from the one that holds the clock."""
    files = sorted((federation.folder / "centers" / federation.replicas[0].center).glob("replica-*.toml"))
    readers = [Process(target=_read_without_pause, args=[files[each % len(files)]]) for each in range(clients)]
    for reader in readers:
        reader.start()
    try:
        yield
        expect(all(reader.is_alive() for reader in readers), "a reading client failed")
    finally:
        for reader in readers:
            reader.terminate()
