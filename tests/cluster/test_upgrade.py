"""A running federation moves to a later protocol version, whose messages today's program cannot read."""

import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from built import TIELINE
from deployment import Deployment
from test_amendments_under_load import ROOT, await_publication
from test_console import see

from harness.browser import chromium
from harness.federation import Program, split
from harness.replica import PATIENCE_S, wait_until
from tieline import Client

NEXT = Program(TIELINE.with_name("next_tieline"))
WITHOUT_TODAYS = {"TIELINE_DROPS_PROTOCOL": "1"}


def name(replica):
    return f"{replica.center}/{replica.replica}"


def protocol(replica):
    return replica.get("/v1/status")["protocol"]


def install(federation, replica, program, environment=None):
    federation.kill(replica)
    replica.command = [str(program.path), *replica.command[1:]]
    federation.restart([replica], environment)


def refusal_of(program, replica):
    result = program.run(*replica.command[1:])
    assert result.returncode == 2, result.stderr
    return result.stderr


def test_one_replica_at_a_time_under_load_and_nothing_is_refused(program, study, tmp_path):
    folder, record = tmp_path / "federation", tmp_path / "record"
    history = [sys.executable, "-m", "history"]
    with split(program, study, folder).running() as federation:
        first, *others = federation.replicas
        today = protocol(first)["active"]
        command = [*history, "record", folder, record, "--seconds", "1200", "--outside-faults", "minority"]
        with subprocess.Popen(command, cwd=ROOT) as load:
            try:
                await_publication(federation)
                for replica, release in (first, NEXT), (first, program), *((each, NEXT) for each in others):
                    install(federation, replica, release)
                    await_publication(federation)
                logs = list(folder.glob("restarted-*.log"))
                assert protocol(first)["active"] == today
                assert not any("new_form_received" in log.read_text() for log in logs)
                install(federation, first, NEXT)
                wait_until(lambda: all("new_form_received" in log.read_text() for log in logs), "all use the new form")
                await_publication(federation)
                assert {protocol(each)["active"] for each in federation.replicas} == {today + 1}
                install(federation, first, NEXT, WITHOUT_TODAYS)
            finally:
                load.send_signal(signal.SIGUSR1)
            assert load.wait(3 * PATIENCE_S) == 0
    verdict = subprocess.run([*history, "check", study, folder, record], cwd=ROOT, capture_output=True, text=True)
    assert "every promise was kept" in verdict.stdout, verdict.stdout + verdict.stderr


@pytest.fixture
def federation(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as started:
        yield started


def test_every_view_says_who_holds_it_back(federation, program):
    viewer, old, held, down, *rest = federation.replicas
    today = protocol(viewer)["active"]
    assert protocol(viewer) == {"active": today, "oldest": 8, "newest": today, "next": None, "held_back_by": []}
    held.set("newest_protocol", today)
    for replica in viewer, held, down, *rest:
        install(federation, replica, NEXT)
    federation.kill(down)
    names = [name(each) for each in (old, held, down)]
    wait_until(lambda: protocol(viewer)["held_back_by"] == names, "the three are named")
    federation.must_publish(1, federation.one_per_center(1))

    with Client(viewer.url, viewer.token) as client:
        assert client.status()["protocol"] == {
            "active": today,
            "oldest": today,
            "newest": today + 1,
            "next": today + 1,
            "held_back_by": names,
        }
    sentence = f"{today + 1} is held back by {', '.join(names)}"
    assert f"Protocol  {today}; {sentence}\n" in program.succeed("status", federation.center_folder("area-3"))
    metrics = "protocol_active", "protocol_newest", "upgrade_held_back_by", "upgrade_held_back_here"
    assert [viewer.metric(each) for each in metrics] == [today, today + 1, 3, 2]
    with chromium() as browser:
        browser.get(f"{viewer.url}/#token={viewer.token}")
        see(browser, "#upgrade", sentence)


def test_a_program_that_is_too_old_stops_and_harms_nothing(federation, program, tmp_path):
    replica = federation.replicas[1]
    today, data = protocol(replica)["active"], Path(replica.data_dir)
    federation.must_publish(1)
    program.succeed("backup", "--config", replica.settings, tmp_path / "before")
    for each in federation.replicas:
        install(federation, each, NEXT)
    wait_until(lambda: not any(protocol(each)["held_back_by"] for each in federation.replicas), "all are ready")
    federation.must_publish(2)
    federation.must_publish(3)
    federation.kill(replica)
    cause = f"uses protocol version {today + 1}, and this replica supports only protocol versions 8 to {today}. Install"

    assert cause in refusal_of(program, replica)
    for command in ("backup", tmp_path / "after"), ("archive", tmp_path / "archive"), ("verify",):
        result = program.run(*command, "--config", replica.settings)
        assert result.returncode != 0 and cause in result.stdout + result.stderr, command
    federation.restart([replica])
    NEXT.succeed("backup", "--config", replica.settings, tmp_path / "later")

    federation.wipe(replica)
    assert cause in program.run("restore", "--config", replica.settings, tmp_path / "later").stderr
    assert cause in refusal_of(program, replica)
    shutil.rmtree(data)
    program.succeed("restore", "--config", replica.settings, tmp_path / "before")
    assert cause in refusal_of(program, replica)
    replica.set("newest_protocol", today)
    assert "Remove `newest_protocol`" in refusal_of(NEXT, replica)
    replica.settings.write_text(re.sub("newest_protocol.*", "", replica.settings.read_text()))

    # Those that have dropped today's version cannot hand it the record of the activation.
    federation.restart([replica])
    for each in federation.replicas:
        install(federation, each, NEXT, WITHOUT_TODAYS)
    federation.wipe(replica)
    program.succeed("restore", "--config", replica.settings, tmp_path / "before")
    assert cause in refusal_of(program, replica)

    federation.restart([replica], WITHOUT_TODAYS)
    federation.must_publish(4, federation.one_per_center(1))
    assert all(replica.get(f"/v1/solutions/{snapshot}/area")["buses"] for snapshot in range(1, 5))
    assert not any(each.get("/v1/status")["other_histories"] for each in federation.replicas)


def test_a_program_that_is_too_new_stops_unless_all_start_with_it(federation, monkeypatch):
    replica = federation.replicas[0]
    today = protocol(replica)["active"]
    federation.must_publish(1)
    federation.kill(replica)
    monkeypatch.setenv(*next(iter(WITHOUT_TODAYS.items())))
    assert f"the federation uses protocol version {today}, " in refusal_of(NEXT, replica)
    federation.must_publish(2, federation.one_per_center(1))

    federation.kill(*federation.replicas)
    for each in federation.replicas:
        each.command[0] = str(NEXT.path)
    federation.restart(federation.replicas)
    federation.must_publish(3)
    assert protocol(replica)["active"] == today + 1
    assert replica.get("/v1/solutions/1/area")["buses"]
