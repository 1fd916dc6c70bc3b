"""Samples one machine's replicas from outside, so that any commit's program can be watched."""

from __future__ import annotations

import json
import os
import re
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

INTERVAL_S = 0.01
Record = dict[str, Any]


def _process_cpu_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # The clock that clock_getcpuclockid(3) gives.


def _protocol_cpu_s(pid: int) -> float:
    """The main thread is the protocol's: sockets, TLS, parsing, handlers and timers."""
    return 1e-9 * int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0])


def _disk_stall_s() -> float:
    """The time in which some thread of this machine waited for a disk."""
    return 1e-6 * int(Path("/proc/pressure/io").read_text().split("total=")[1].split()[0])


def phase_ends(log: str) -> dict[str, dict[str, float]]:
    """By snapshot and phase, in seconds since 1970. The replica `heard` of the snapshot before all phases."""
    snapshots = {}
    for logged_at, snapshot, rest in re.findall(r"^(\S+) .* event=timeline snapshot=(\d+)(.*)$", log, re.M):
        ends = {"heard": 0.0} | {phase: 1e-3 * float(ms) for phase, ms in re.findall(r" (\w+)_ms=(\S+)", rest)}
        began = datetime.fromisoformat(logged_at).timestamp() - ends["decided"]
        snapshots[snapshot] = {phase: began + end for phase, end in ends.items()}
    return snapshots


def watch(federation: Path, is_over: Callable[[], bool]) -> Record:
    """Of the replicas that `tieline up` has started here. Every series is a running total at the times `at`."""
    nodes = [node for node in json.loads((federation / "nodes.json").read_text()) if node["pid"]]
    replicas: list[Record] = [
        {"center": n["center"], "replica": n["replica"], "cpu_s": [], "protocol_s": []} for n in nodes
    ]
    record: Record = {"cores": len(os.sched_getaffinity(0)), "at": [], "disk_stall_s": [], "replicas": replicas}
    while True:
        was_over = is_over()
        record["at"].append(time.time())
        record["disk_stall_s"].append(_disk_stall_s())
        for node, replica in zip(nodes, replicas, strict=True):
            replica["cpu_s"].append(round(_process_cpu_s(node["pid"]), 4))
            replica["protocol_s"].append(round(_protocol_cpu_s(node["pid"]), 4))
        if was_over:
            break
        # Among hundreds of replicas, the watcher still keeps to a tenth of a core.
        time.sleep(max(INTERVAL_S, 9 * (time.time() - record["at"][-1])))
    for node, replica in zip(nodes, replicas, strict=True):
        replica["snapshots"] = phase_ends(Path(node["log"]).read_text())
    return record
