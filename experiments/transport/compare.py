"""Runs one study under several programs and environments in turn, and prints each one's costs and slowest snapshot.

python3 -m experiments.transport.compare STUDY FEDERATION SNAPSHOTS 'LABEL [NAME=VALUE...] PROGRAM'...
"""

import os
import re
import shutil
import statistics
import sys
from collections import defaultdict
from pathlib import Path
from unittest.mock import patch

from bench.workload import Workload
from harness.federation import Federation, Program


def totals(federation: Federation) -> dict[str, float]:
    """CPU seconds by kind of thread, and the counts of events."""
    found: dict[str, float] = defaultdict(float)
    for replica in federation.replicas:
        for task in Path(f"/proc/{replica.pid}/task").iterdir():
            name = "protocol" if int(task.name) == replica.pid else (task / "comm").read_text().strip()
            seconds = int((task / "schedstat").read_text().split()[0]) / 1e9
            found[name if name in ("worker", "network", "protocol") else "other"] += seconds
        metrics = replica.succeed("GET", "/metrics").body.decode()
        for event, count in re.findall(r'event="(hard_outage|hedge\w+|fresh_attempt)"\} (\S+)', metrics):
            found[event.split("_")[0]] += float(count)
    return found


def phase_ends_ms(folder: Path) -> dict[int, dict[str, float]]:
    """By snapshot, at the replica where each is latest."""
    ends: dict[int, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for log in folder.glob("centers/*/logs/*.log"):
        for snapshot, phases in re.findall(r"event=timeline snapshot=(\d+)(.*)", log.read_text()):
            for phase, at in re.findall(r"(pinned|base|owned|outages|sealed|decided)_ms=(\S+)", phases):
                ends[int(snapshot)][phase] = max(ends[int(snapshot)][phase], float(at))
    return ends


def measure(study: Path, federation: Federation, count: int) -> str:
    for old in [*federation.folder.glob("centers/*/data"), *federation.folder.glob("centers/*/logs")]:
        shutil.rmtree(old)
    latencies, costs = {}, {}
    with federation.running():
        workload = Workload(study, federation, 1)
        federation.publish(1, workload.files(1))
        before = totals(federation)
        for snapshot in range(2, count + 2):
            latencies[snapshot] = federation.publish(snapshot, workload.files(snapshot)).latency_s
            after = totals(federation)
            costs[snapshot], before = {name: total - before[name] for name, total in after.items()}, after
        memory_gb = sum(replica.memory_bytes() for replica in federation.replicas) / 1e9
    ends = phase_ends_ms(federation.folder)

    def medians(snapshots: list[int]) -> str:
        spent = [f"{name} {statistics.median(costs[s].get(name, 0) for s in snapshots):.2f}" for name in before]
        phases = [f"{statistics.median(ends[s][name] for s in snapshots):.0f}" for name in ends[snapshots[0]]]
        return f"{statistics.median(latencies[s] for s in snapshots):.3f} s {' '.join(spent)} ms {'/'.join(phases)}"

    slowest = max(latencies, key=latencies.__getitem__)
    return f"{memory_gb:.2f} GB {medians(list(latencies))}\n  #{slowest} {medians([slowest])}"


if __name__ == "__main__":
    for variant in sys.argv[4:]:
        label, *settings, program = variant.split()
        with patch.dict(os.environ, [setting.split("=", 1) for setting in settings]):
            cluster = Federation(Program(Path(program)), Path(sys.argv[2]))
            print(label, measure(Path(sys.argv[1]), cluster, int(sys.argv[3])), flush=True)
