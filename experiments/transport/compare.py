"""Runs one split federation under several programs and environments in turn, and prints a line for each.

compare.py FEDERATION SNAPSHOTS 'LABEL [NAME=VALUE...] PROGRAM'...
"""

import json
import re
import shutil
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path


def usage(pids: list[int]) -> dict[str, float]:
    """CPU seconds by thread name, and page faults in thousands."""
    totals: dict[str, float] = defaultdict(float)
    for pid in pids:
        totals["kfaults"] += int(Path(f"/proc/{pid}/stat").read_text().split()[9]) / 1e3
        for task in Path(f"/proc/{pid}/task").iterdir():
            name = (task / "comm").read_text().strip()
            seconds = int((task / "schedstat").read_text().split()[0]) / 1e9
            totals[name if name in ("worker", "network") else "other"] += seconds
    return totals


def memory_gb(pid: int) -> float:
    return int(re.findall(r"Pss: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[0]) / 1e6


def measure(federation: Path, count: int, program: list[str]) -> str:
    def run(command: str, *options: str) -> str:
        return subprocess.check_output(["env", *program, command, str(federation), *options], text=True)

    def replay(snapshots: int) -> list[float]:
        lines = run("replay", "--period", "0", "--json", "--count", str(snapshots)).splitlines()
        return [json.loads(line)["latency_s"] for line in lines]

    for data in federation.glob("centers/*/data"):
        shutil.rmtree(data)
    run("up")
    try:
        pids = [node["pid"] for node in json.loads((federation / "nodes.json").read_text())]
        first_s = replay(2)[0]
        before = usage(pids)
        latencies = replay(count)
        spent = " ".join(f"{name} {(total - before[name]) / count:.1f}" for name, total in sorted(usage(pids).items()))
        times = f"first {first_s:.2f} median {statistics.median(latencies):.2f} max {max(latencies):.2f}"
        return f"{times} {spent} GB {sum(map(memory_gb, pids)):.2f}"
    finally:
        run("down")


if __name__ == "__main__":
    for variant in sys.argv[3:]:
        label, *words = variant.split()
        print(label, measure(Path(sys.argv[1]), int(sys.argv[2]), words), flush=True)
