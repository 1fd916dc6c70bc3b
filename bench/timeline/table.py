"""Turns the machines' records into one snapshot's table of phases."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from bench.measure import Figures
from bench.timeline.watch import Record
from harness.physics import expect

PHASES = ("opened", "base", "equivalents", "outages", "manifests", "sealed", "decided")
"""Those that follow each other. The others overlap them."""


@dataclass(frozen=True)
class Watched:
    machine: Record
    replica: Record

    @property
    def name(self) -> str:
        return f"{self.replica['center']}/{self.replica['replica']}"

    def used_s(self, series: str, start: float, end: float) -> float:
        return _growth(self.machine, self.replica[series], start, end)


def _growth(machine: Record, series: Sequence[float], start: float, end: float) -> float:
    early, late = np.interp([start, end], machine["at"], series)
    return float(late - early)


def _busy_share(machine: Record, start: float, end: float) -> float:
    used_s = sum(_growth(machine, replica["cpu_s"], start, end) for replica in machine["replicas"])
    return float(used_s / (machine["cores"] * max(end - start, 1e-9)))


class Snapshot:
    def __init__(self, machines: Sequence[Record], number: str) -> None:
        self._machines = machines
        self._number = number
        self._replicas = [Watched(machine, replica) for machine in machines for replica in machine["replicas"]]
        self.start = self._ends("heard")[0][0]
        self.end = self._ends("decided")[-1][0]

    def _ends(self, phase: str) -> list[tuple[float, Watched]]:
        """In order, of the replicas that have a part in it."""
        ends = ((each.replica["snapshots"].get(self._number, {}).get(phase), each) for each in self._replicas)
        return sorted(((end, each) for end, each in ends if end is not None), key=lambda pair: pair[0])

    def was_watched(self) -> bool:
        return all(machine["at"][0] < self.start and self.end < machine["at"][-1] for machine in self._machines)

    def _shares(self, start: float, end: float) -> Figures:
        """Of all cores' time, but `disk` is of the machines' time, and lies beside the others."""
        if end <= start:
            return {}
        capacity_s = (end - start) * sum(machine["cores"] for machine in self._machines)
        cpu, protocol = (
            sum(each.used_s(series, start, end) for each in self._replicas) / capacity_s
            for series in ("cpu_s", "protocol_s")
        )
        disk = np.mean([_growth(each, each["disk_stall_s"], start, end) for each in self._machines]) / (end - start)
        shares = {"computing": cpu - protocol, "messages": protocol, "idle": 1 - cpu, "disk": float(disk)}
        return {f"{name}_%": round(100 * share) for name, share in shares.items()}

    def _last(self, last: Watched, tail_start: float, end: float) -> Figures:
        """More work shows in `cpu_s`, a lack of cores in `machine_busy_%`, and waiting in few `tail_cores`."""
        return {
            "last": last.name,
            "cpu_s": round(last.used_s("cpu_s", self.start, end), 2),
            "median_cpu_s": round(float(np.median([e.used_s("cpu_s", self.start, end) for e in self._replicas])), 2),
            "tail_cores": round(last.used_s("cpu_s", tail_start, end) / max(end - tail_start, 1e-9), 1),
            "machine_busy_%": round(100 * _busy_share(last.machine, tail_start, end)),
        }

    def phases(self) -> Figures:
        """Shares run from when nine tenths of the replicas had ended the phase before, to when they end this one."""
        rows, since = {}, self.start
        for phase in PHASES:
            if not (ends := self._ends(phase)):
                continue
            half, most, last = np.percentile([end for end, _ in ends], [50, 90, 100], method="inverted_cdf")
            times = {"half_s": half, "nine_tenths_s": most, "last_s": last}
            rows[phase] = {name: round(float(at - self.start), 3) for name, at in times.items()}
            rows[phase] |= self._shares(since, most) | self._last(ends[-1][1], most, last)
            since = max(since, most)
        return rows

    def totals(self) -> Figures:
        """No order of the same work could end before the busiest machine has done its part: `if_spread_s`."""
        by_center: dict[str, float] = defaultdict(float)
        for each in self._replicas:
            by_center[each.replica["center"]] += each.used_s("cpu_s", self.start, self.end)
        took_s = self.end - self.start
        center, most_s = max(by_center.items(), key=lambda pair: pair[1])
        return {
            "snapshot": self._number,
            "took_s": round(took_s, 3),
            "cpu_s": round(sum(by_center.values()), 1),
            "busiest_center": {"name": center, "cpu_s": round(most_s, 1)},
            "if_spread_s": round(took_s * max(_busy_share(each, self.start, self.end) for each in self._machines), 3),
            "all": self._shares(self.start, self.end),
        }


def slowest(machines: Sequence[Record], after: int) -> Figures:
    """The table of the slowest snapshot that every machine watched throughout, among those with an ID above `after`."""
    numbers = {number for machine in machines for replica in machine["replicas"] for number in replica["snapshots"]}
    snapshots = [Snapshot(machines, number) for number in sorted(numbers, key=int) if int(number) > after]
    snapshots = [each for each in snapshots if each.was_watched()]
    expect(snapshots, "no snapshot was watched from its start to its end")
    shown = max(snapshots, key=lambda each: each.end - each.start)
    return {"each_s": [round(each.end - each.start, 2) for each in snapshots]} | shown.totals() | shown.phases()
