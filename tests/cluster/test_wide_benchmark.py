"""The benchmark for a federation that already runs."""

import json
import subprocess
import sys
from pathlib import Path

from harness.federation import split


def test_it_publishes_and_checks_with_a_replica_down(program, study, tmp_path):
    federation = split(program, study, tmp_path / "federation")
    with federation.running():
        federation.kill(federation.replicas[0])
        command = [sys.executable, "-m", "bench.wide", study, federation.folder, "--snapshots", "4", "--json"]
        output = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=True)
    figures = json.loads(output.stdout)
    assert (figures["snapshots"], figures["refused"], figures["checked"]["base_cases"]) == (4, {}, 2)
    assert figures["cpu_s"]["mean_center"] > 0
    assert figures["to_other_centers_mb"]["mean_center"] > 0
