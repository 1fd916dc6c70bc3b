"""What `status` and the example alerts tell an operator."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from canned import replica_answering
from steps import publish

from harness.federation import split

ALERTS = Path(__file__).parents[2] / "packaging/alerts.yml"
DASHBOARD = ALERTS.with_name("dashboard.json")


@pytest.fixture(scope="module")
def federation(program, study, tmp_path_factory):
    with split(program, study, tmp_path_factory.mktemp("federation")).running() as started:
        publish(started, 1)
        yield started


def test_status_names_a_sibling_that_lags_and_passes_on_its_warnings(program, federation):
    replica, sibling, _ = federation.centers["area-1"]
    disk = "this replica's disk is nearly full"
    status = sibling.get("/v1/status") | {"position": replica.get("/v1/status")["position"] - 3, "warnings": [disk]}
    with replica_answering(200, json.dumps(status).encode()) as url:
        token = federation.folder / "centers/area-1/keys/read.token"
        said = program.succeed("status", f"{replica.url},{url}", "--token-file", token)
    assert "area-1/1 is lagging" in said
    assert f"area-1/1: {disk}" in said
    assert "area-1/0 is lagging" not in said


def test_status_names_a_paused_sibling_which_still_looks_connected(program, federation):
    paused = federation.centers["area-1"][2]
    os.kill(paused.pid, signal.SIGSTOP)
    try:
        said = program.succeed("status", federation.folder / "centers/area-1")
    finally:
        os.kill(paused.pid, signal.SIGCONT)
    assert f"{paused.url} does not answer" in said


def test_the_alerts_and_the_dashboard_use_metrics_that_replicas_serve(federation):
    served = {}
    for replica in federation.replicas:
        served |= re.findall(r"^(\w+)\S* (\S+)$", replica.succeed("GET", "/metrics").body.decode(), re.M)
    used = set(re.findall(r"\btieline_\w+", ALERTS.read_text() + DASHBOARD.read_text()))
    assert len(used) > 5
    assert used - set(served) == set()
    assert float(served["tieline_disk_size_bytes"]) == shutil.disk_usage(federation.folder).total


@pytest.fixture
def promtool(program):
    found = shutil.which("promtool", path=program.path.parent) or shutil.which("promtool")
    if not found and not shutil.which("apt-get"):
        pytest.skip("promtool comes from a Debian package")
    assert found, "`make test` unpacks promtool"
    return found


def test_the_alerts_fire_when_they_should(promtool):
    subprocess.run([promtool, "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)


def test_prometheus_takes_every_query_of_the_dashboard(promtool, tmp_path):
    queries = [target["expr"] for panel in json.loads(DASHBOARD.read_text())["panels"] for target in panel["targets"]]
    rules = [{"record": f"panel_{place}", "expr": query} for place, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run([promtool, "check", "rules", tmp_path / "rules.yml"], check=True)


def test_prometheus_finds_no_fault_with_the_metrics(promtool, federation):
    subprocess.run(
        [promtool, "check", "metrics"], input=federation.replicas[0].succeed("GET", "/metrics").body, check=True
    )
