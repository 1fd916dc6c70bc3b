"""The phases of a run. Each returns its figures, with their units in their names."""

from __future__ import annotations

import random
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from threading import Event
from typing import Any
from urllib.parse import quote

import numpy as np

from bench.workload import Workload
from harness.case import read_case, read_outages, single_outages
from harness.checker import Assessment, check_assessment
from harness.devices import read_named_case
from harness.federation import Federation, Publication
from harness.physics import Rules, expect
from harness.replica import Replica, at_once
from harness.settling import check_with_devices

Figures = dict[str, Any]


def percentiles(name: str, values: Sequence[float]) -> Figures:
    """Each is a value that was seen: nothing is interpolated."""
    ranks = {"p50": 50, "p90": 90, "p99": 99, "max": 100}
    return {name: {rank: float(np.percentile(values, at, method="inverted_cdf")) for rank, at in ranks.items()}}


@dataclass
class Run:
    study: Path
    federation: Federation
    workload: Workload
    period_s: float
    publications: dict[int, Publication] = field(default_factory=dict)
    first_snapshot: int = 1
    compared: int | None = None
    """As in an Assessment."""

    def publish_next(self) -> Publication:
        snapshot, due = self.first_snapshot + len(self.publications), time.monotonic() + self.period_s
        publication = self.federation.publish(snapshot, self.workload.files(snapshot), turns_to_siblings=True)
        if publication.solution is None:
            print(f"snapshot {snapshot}: {publication.outcome}", file=sys.stderr)
        else:
            del publication.solution["ties"]  # A long run would fill the memory with them.
        self.publications[snapshot] = publication
        time.sleep(max(0, due - time.monotonic()))
        return publication

    def published(self) -> list[int]:
        return [snapshot for snapshot, each in self.publications.items() if each.solution is not None]

    def _totals(self) -> list[float]:
        meters = (Replica.cpu_s, Replica.sent_bytes, Replica.stored_bytes, Replica.memory_bytes)
        return [sum(map(meter, self.federation.replicas)) for meter in meters]

    def _phase_totals(self) -> dict[tuple[str, str], float]:
        totals: dict[tuple[str, str], float] = defaultdict(float)
        for replica in self.federation.replicas:
            for phase, value in replica.phase_totals().items():
                totals[replica.center, phase] += value
        return totals

    def _slowest_phases(self, before: dict[tuple[str, str], float]) -> dict[str, float]:
        """When each phase ends, on average, at the center where that is latest."""
        grown = {key: value - before[key] for key, value in self._phase_totals().items()}
        ends: dict[str, float] = defaultdict(float)
        for (center, phase), total_s in grown.items():
            if count := grown.get((center, f"{phase} count")):
                ends[phase] = max(ends[phase], 1e3 * total_s / count)
        return dict(sorted(ends.items(), key=lambda end: end[1]))

    def time_snapshots(self, count: int) -> Figures:
        """The first snapshot after the start is reported apart. A refused one counts with the time of its refusal."""
        first = self.publish_next()
        phases, before = self._phase_totals(), self._totals()
        timed, memory_mb = [], {"first": before[-1] / 1e6}
        for done in range(1, count + 1):
            timed.append(self.publish_next())
            if done % 10 == 0:
                print(f"{done} of {count} snapshots, the last in {timed[-1].latency_s:.3f} s", file=sys.stderr)
            if done in (count * fifth // 5 for fifth in range(1, 6)):
                memory_mb[f"after_{done}"] = sum(map(Replica.memory_bytes, self.federation.replicas)) / 1e6
        after = self._totals()
        cpu_s, sent, stored, _ = ((late - early) / count for early, late in zip(before, after, strict=True))
        outages = [each.solution["contingencies"] for each in timed if each.solution is not None]
        expect(outages, "no snapshot was published")
        return {
            "snapshots": count,
            "share_published": len(outages) / count,
            "outages": outages[0]["total"],
            "most_without_solution": max(each["no_solution"] for each in outages),
            "first_snapshot_s": first.latency_s if first.solution is not None else None,
            **percentiles("publish_latency_s", [each.latency_s for each in timed]),
            "phase_ends_ms": self._slowest_phases(phases),
            "cpu_s_per_snapshot": cpu_s,
            "sent_mb_per_snapshot": sent / 1e6,
            "stored_mb_per_snapshot": stored / 1e6,
            "memory_mb": memory_mb,
        }

    def sample_memory(self, snapshots: int) -> Figures:
        """Replicas give memory back between stages, so the most that they hold together shows only meanwhile."""
        with ThreadPoolExecutor(1) as pool:
            publishing = pool.submit(lambda: [self.publish_next() for _ in range(snapshots)])
            most = 0
            while not publishing.done():
                most = max(most, sum(map(Replica.anonymous_bytes, self.federation.replicas)))
                time.sleep(0.05)
            publishing.result()
        return {"peak_memory_mb": most / 1e6}

    def time_new_models(self) -> Figures:
        """Every center loads a new model, and submits a snapshot for it at once."""
        old = {area["model_version"] for area in self.publications[self.published()[-1]].solution["areas"]}
        new = set(at_once(list(self.federation.centers), self.federation.load_another_model))
        publication = self.publish_next()
        named = {area["model_version"] for area in (publication.solution or {"areas": []})["areas"]}
        expect(named == new != old, "the solution does not name the new models")
        return {"after_new_models_s": publication.latency_s}

    def time_idling(self, seconds: float = 3) -> Figures:
        time.sleep(1)  # For the last snapshot's work in the background.
        before = sum(map(Replica.cpu_s, self.federation.replicas))
        time.sleep(seconds)
        return {"idle_cores": (sum(map(Replica.cpu_s, self.federation.replicas)) - before) / seconds}

    def readers(self, snapshot: int) -> list[Replica]:
        """Other replicas than those that took the submissions."""
        return self.federation.one_per_center(snapshot + 1)

    def check_answers(self, rules: Rules, every_outage: bool, snapshots: int, outages_each: int) -> Figures:
        """Takes the newest snapshots, whose detail cannot have expired. Raises WrongAnswer."""
        model = read_case(self.study / "case.m")
        named = read_named_case(self.study) if (self.study / "case.csv").exists() else None
        outages = single_outages(model) if every_outage else read_outages(self.study, model)
        checked: Counter[str] = Counter()
        for snapshot in self.published()[-snapshots:]:
            print(f"checking snapshot {snapshot}", file=sys.stderr)
            assessment = Assessment(self.readers(snapshot), snapshot, compared=self.compared)
            names = assessment.sample(outages_each, snapshot)
            if named:
                names = list(dict.fromkeys(assessment.moving()[: outages_each // 2] + names))[:outages_each]
                check_with_devices(assessment, self.workload.case(named, snapshot), outages, rules, names)
            else:
                check_assessment(assessment, self.workload.case(model, snapshot), outages, rules, names)
            checked.update(base_cases=1, outages=len(names))
        return {"checked": dict(checked)}

    def time_reads(self, snapshots: int) -> Figures:
        """One client reads the newest solution at random replicas, while further snapshots are being solved."""
        newest = self.federation.replicas[0].get(f"/v1/solutions/{self.published()[-1]}/contingencies")
        keys = [entry["key"] for entry in newest["contingencies"] if entry["status"] == "solved"]
        finished = Event()
        with ThreadPoolExecutor(1) as pool:
            reading = pool.submit(_read_until, finished, self.federation.replicas, keys)
            try:
                for _ in range(snapshots):
                    self.publish_next()
            finally:
                finished.set()
        times_ms = reading.result()
        figures: Figures = {"reads_of_each_kind": len(times_ms["latest"])}
        for kind, times in times_ms.items():
            figures |= percentiles(f"read_{kind}_ms", times)
        return figures


def _read_until(finished: Event, replicas: Sequence[Replica], keys: Sequence[str]) -> dict[str, list[float]]:
    chooser = random.Random(1)
    times_ms: dict[str, list[float]] = {}

    def read(replica: Replica, kind: str, path: str) -> Any:
        started = time.perf_counter()
        answer = replica.succeed("GET", f"/v1/solutions/{path}")
        times_ms.setdefault(kind, []).append(1e3 * (time.perf_counter() - started))
        return answer

    while not (times_ms and finished.wait(0.01)):
        replica = chooser.choice(replicas)
        snapshot = read(replica, "latest", "latest").json()["solution"]["snapshot"]
        read(replica, "area", f"{snapshot}/area")
        for key in chooser.sample(keys, min(1, len(keys))):
            read(replica, "outage", f"{snapshot}/area?contingency={quote(key, safe='')}")
    return times_ms
