"""A running federation of the last release, built from the repository's history, moves to this program."""

import signal
import subprocess
import sys

import pytest
from named_networks import VALLEY, extended, write_study
from test_amendments_under_load import ROOT, await_publication
from test_upgrade import install, protocol

from harness.federation import Program, split
from harness.replica import PATIENCE_S, wait_until


@pytest.fixture
def released():
    if not (path := ROOT / "build/released/build/bin/tieline").exists():
        pytest.skip("this checkout lacks the history from which `make test` builds the last release")
    return Program(path)


def test_one_replica_at_a_time_under_load_and_back(program, released, study, tmp_path):
    folder, record = tmp_path / "federation", tmp_path / "record"
    history = [sys.executable, "-m", "history"]
    with split(released, study, folder).running() as federation:
        first, *others = federation.replicas
        command = [*history, "record", folder, record, "--seconds", "1200", "--outside-faults", "minority"]
        with subprocess.Popen(command, cwd=ROOT) as load:
            try:
                await_publication(federation)
                steps = [(first, program), (first, released), *((each, program) for each in others), (first, program)]
                for replica, release in steps:
                    assert protocol(first)["active"] == 8
                    install(federation, replica, release)
                    await_publication(federation)
                wait_until(lambda: protocol(first)["active"] == 9, "the new version is active")
                await_publication(federation)
            finally:
                load.send_signal(signal.SIGUSR1)
            assert load.wait(3 * PATIENCE_S) == 0
    verdict = subprocess.run([*history, "check", study, folder, record], cwd=ROOT, capture_output=True, text=True)
    assert "every promise was kept" in verdict.stdout, verdict.stdout + verdict.stderr


def test_each_solution_and_study_keeps_the_rules_of_its_version(program, released, tmp_path):
    """Only the new rules let the unit behind the listed breaker take slack, and count the shed pump."""
    tables = extended(
        VALLEY,
        bus="Bay,400,,1,,",
        switch="name,from_bus,to_bus; Breaker,Hill,Bay",
        scheme="name; Relief",
        action="scheme,table,element,field,value; Relief,gen,Pump,status,0",
    ) | {"gen": "name,bus,pg_mw,pmax_mw; Main,Bay,0,500; Pump,Vale,-30,0; Other,Coast,100,900"}
    study = write_study(tmp_path / "study", tables, "North,branch,North; North,scheme,Relief; Open,switch,Breaker")
    with split(released, study, tmp_path / "federation", "--settle").running() as federation:
        own, first_read = federation.centers["area-1"], {}

        def read(replica, path):
            area = replica.get(path)
            return round(area["generators"][0]["p_mw"], 3), sum(row["lost_load_mw"] for row in area["losses"])

        def publish(activates=False):
            snapshot = len(first_read) + 1
            assert federation.publish(snapshot, federation.snapshot_files(1)).solution
            path = f"/v1/solutions/{snapshot}/area"
            paths = [path, *(f"{path}?contingency={row['key']}" for row in own[0].get(path)["contingencies"])]
            first_read[snapshot] = {each: read(own[0], each) for each in paths}
            for replica in own:
                assert {each: read(replica, each) for each in paths} == first_read[snapshot]
            home = own[snapshot % 3]
            name = home.succeed("POST", "/v1/studies", b'{"snapshot": %d, "outages": "all"}' % snapshot).json()["study"]
            wait_until(lambda: home.get(f"/v1/studies/{name}?wait=5")["state"] != "pending", "the study has ended")
            assert (read(home, f"/v1/studies/{name}/area") != first_read[snapshot][path]) == activates
            return first_read[snapshot][path]

        for replica in federation.replicas:
            assert publish() == (0, 0)
            install(federation, replica, program)
        wait_until(lambda: not any(protocol(each)["held_back_by"] for each in federation.replicas), "all are ready")
        assert publish(activates=True) == (0, 0)
        slack_mw, shed_mw = publish()
        assert slack_mw > 50 and shed_mw == 30
        for replica in own:
            for answers in first_read.values():
                assert {path: read(replica, path) for path in answers} == answers
