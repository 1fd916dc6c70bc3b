"""The table of where a snapshot's time goes."""

import json
import subprocess
import sys
from pathlib import Path

from bench.timeline.table import PHASES, slowest
from bench.timeline.watch import phase_ends


def machine(center, base_ms, decided_ms, cores_used):
    """Two cores, and one replica that hears of snapshot 2 at second 10. A quarter of its CPU is the protocol's."""
    log = f"1970-01-01T00:00:{10 + decided_ms / 1000:09.6f}Z info {center}/0 event=timeline snapshot=2"
    replica = {
        "center": center,
        "replica": 0,
        "cpu_s": [0, 60 * cores_used],
        "protocol_s": [0, 15 * cores_used],
        "snapshots": phase_ends(f"{log} base_ms={base_ms} decided_ms={decided_ms}\n"),
    }
    return {"cores": 2, "at": [0, 60], "disk_stall_s": [0, 6], "replicas": [replica]}


def test_it_names_the_replica_that_had_more_work():
    machines = [machine(f"area-{each}", 100 * each, 5000, 0.4) for each in range(1, 10)]
    table = slowest([*machines, machine("large", 4000, 5000, 2)], after=1)
    assert (table["took_s"], table["cpu_s"], table["if_spread_s"]) == (5, 28, 5)
    assert table["base"] == {
        "half_s": 0.5,
        "nine_tenths_s": 0.9,
        "last_s": 4,
        "computing_%": 21,
        "messages_%": 7,
        "idle_%": 72,
        "disk_%": 10,
        "last": "large/0",
        "cpu_s": 8,
        "median_cpu_s": 1.6,
        "tail_cores": 2,
        "machine_busy_%": 100,
    }


def test_it_finds_every_phase_in_a_real_federation(program, study):
    command = [sys.executable, "-m", "bench.timeline", "--json", "run", study, "--tieline", program.path]
    output = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=True)
    table = json.loads(output.stdout)
    assert (table["refused"], table["checked"]["base_cases"]) == (0, 1)
    assert all(0 < table[phase]["half_s"] <= table[phase]["last_s"] for phase in PHASES)
    assert table["decided"]["last_s"] == table["took_s"]
