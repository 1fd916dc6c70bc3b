"""The benchmark for a federation that already runs."""

import json
import subprocess
import sys
from pathlib import Path

from harness.federation import split
from harness.replica import at_once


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


def clients(*words):
    command = [sys.executable, "-m", "bench.wide.clients", "--json", *words]
    return subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False)


def test_each_center_can_have_its_own_client(program, study, tmp_path):
    federation = split(program, study, tmp_path / "federation")

    def record(center):
        output = clients("submit", federation.folder, center, "--snapshots", "3", "--period", "0.1")
        (tmp_path / center).write_text(output.stdout)
        return tmp_path / center

    with federation.running():
        records = at_once(list(federation.centers), record)
        checked = json.loads(clients("check", study, federation.folder).stdout)
    assert (int(checked["snapshot"]), checked["checked"]["base_cases"]) == (4, 1)
    figures = json.loads(clients("report", *records).stdout)
    assert (figures["centers"], len(figures["each_s"]), figures["refused"]) == (len(records), 3, {})
    assert figures["cpu_s"]["mean_center"] > 0

    records[0].write_text(records[0].read_text().replace('"digest": "', '"digest": "0'))
    assert "centers differ on snapshot 1" in clients("report", *records).stderr
