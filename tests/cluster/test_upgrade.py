"""A running federation moves from the last release to this program, and from this program to the next."""

import os
import shutil
import signal
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from deployment import Deployment
from namespaces import in_namespaces
from open_bugs import within
from test_console import see
from upgrading import (
    await_program,
    await_solutions,
    checked_load,
    choose,
    from_last_release,
    install,
    install_everywhere,
    name,
    protocol,
    publish,
    running_program,
    to_next_release,
)
from wide_area import WideArea

from harness.browser import chromium
from harness.federation import split
from harness.replica import wait_until
from tieline import Client


@pytest.fixture(params=[from_last_release, to_next_release])
def upgrade(request, tmp_path):
    return request.param(tmp_path / "installed")


@pytest.fixture
def federation(upgrade, study, tmp_path):
    with Deployment(upgrade.old, study, tmp_path).running() as started:
        publish(started, 1)
        yield started


def refusal_of(program, replica):
    result = program.run(*replica.command[1:])
    assert result.returncode == 2, result.stderr
    return result.stderr


def has_logged(federation, words):
    return any(words in log.read_text() for log in federation.folder.glob("restarted-*.log"))


def test_one_replica_at_a_time_under_load_and_back(upgrade, study, tmp_path):
    old, new = upgrade.old, upgrade.new
    with split(old, study, tmp_path / "federation").running() as federation:
        first, *others = federation.replicas
        with checked_load(federation, study, tmp_path / "record"):
            for replica, release in (first, new), (first, old), *((each, new) for each in others), (first, new):
                assert protocol(first)["active"] == upgrade.protocol - 1
                assert not has_logged(federation, "new_form_received")
                install(federation, replica, release)
                await_solutions(replica)
            await_program(federation.replicas, new)
            await_solutions(first)
            assert {protocol(each)["active"] for each in federation.replicas} == {upgrade.protocol}
            assert not federation.ends()


@pytest.mark.parametrize("fault", ["killed", "paused", "emptied"])
def test_a_replica_of_each_center_may_fail_at_the_activation(fault, study, tmp_path):
    upgrade = from_last_release(tmp_path / "installed")
    with split(upgrade.old, study, tmp_path / "federation").running() as federation:
        victims, last = federation.one_per_center(1), federation.replicas[-1]
        survivors = [each for each in federation.replicas if each not in victims]
        for replica in federation.replicas[:-1]:
            install(federation, replica, upgrade.new)
        with checked_load(federation, study, tmp_path / "record"):
            federation.kill(last)
            choose(last, upgrade.new)
            federation.start([last])
            wait_until(lambda: has_logged(federation, f"activated version={upgrade.protocol}"), "it is activated")
            for victim in victims:
                os.kill(victim.pid, signal.SIGSTOP)
            try:
                for victim in victims if fault != "paused" else []:
                    federation.kill(victim)
                await_program(survivors, upgrade.new)
                await_solutions(last)
            finally:
                for victim in victims if fault == "paused" else []:
                    os.kill(victim.pid, signal.SIGCONT)
            for victim in victims if fault == "emptied" else []:
                shutil.rmtree(victim.data_dir)
            federation.restart([] if fault == "paused" else victims)
            await_program(victims, upgrade.new)
            await_solutions(last)


@in_namespaces
def test_one_that_is_cut_off_holds_it_back_before_and_follows_after(upgrade, study, tmp_path):
    with WideArea(upgrade.old, study, tmp_path).running() as federation:
        install_everywhere(federation, upgrade.new)
        victims = federation.one_per_center(1)
        survivors = federation.others(*victims)
        federation.part(victims, survivors)
        publish(federation, 1)
        assert protocol(survivors[0])["active"] == upgrade.protocol - 1
        federation.part([], [])
        published = [1]
        while not has_logged(federation, f"activated version={upgrade.protocol}"):
            assert len(published) < 100
            published.append(len(published) + 1)
            publish(federation, published[-1])
        federation.part(victims, survivors)
        solution = publish(federation, 100)
        federation.part([], [])
        await_program(federation.replicas, upgrade.new)
        assert all(each.get("/v1/solutions/100")["solution"] == solution for each in victims)


def test_the_earlier_program_follows_a_greeting_if_it_has_missed_the_activation(upgrade, federation, tmp_path):
    replica = federation.replicas[1]
    upgrade.old.succeed("backup", "--config", replica.settings, tmp_path / "before")
    install_everywhere(federation, upgrade.new)
    publish(federation, 2)
    await_program(federation.replicas, upgrade.new)
    federation.wipe(replica)
    upgrade.old.succeed("restore", "--config", replica.settings, tmp_path / "before")
    replica.command[0] = str(upgrade.previous)
    federation.restart([replica], {"TIELINE_SUCCESSOR": f"{upgrade.protocol} {upgrade.new.path}"})
    assert running_program(replica) == upgrade.new.path
    assert replica.get("/v1/solutions/2/area")["buses"]


def test_every_view_says_who_holds_it_back(upgrade, federation):
    viewer, old, held, down, *rest = federation.replicas
    today = upgrade.protocol - 1
    assert protocol(viewer).items() >= {"active": today, "newest": today, "next": None}.items()
    held.set("newest_protocol", today)
    for replica in viewer, held, down, *rest:
        install(federation, replica, upgrade.new)
    federation.kill(down)
    names = [name(each) for each in (old, held, down)]
    wait_until(lambda: protocol(viewer)["held_back_by"] == names, "the three are named")
    federation.must_publish(2, federation.one_per_center(1))

    with Client(viewer.url, viewer.token) as client:
        expected = {"active": today, "newest": today + 1, "next": today + 1, "held_back_by": names}
        assert client.status()["protocol"].items() >= expected.items()
    sentence = f"{today + 1} is held back by {', '.join(names)}"
    assert f"Protocol  {today}; {sentence}\n" in upgrade.new.succeed("status", federation.center_folder("area-3"))
    metrics = "protocol_active", "protocol_newest", "upgrade_held_back_by", "upgrade_held_back_here"
    assert [viewer.metric(each) for each in metrics] == [today, today + 1, 3, 2]
    with chromium() as browser:
        browser.get(f"{viewer.url}/#token={viewer.token}&page=system")
        see(browser, "#upgrade", sentence)


@pytest.mark.parametrize("slip", ["settings", "key", "token", "program"])
def test_a_new_program_that_cannot_start_holds_it_back_and_says_why(upgrade, federation, slip):
    install_everywhere(federation, upgrade.new)
    viewer, replica = federation.replicas[0], federation.replicas[-1]
    file, cause = {
        "settings": (replica.settings, "treads"),
        "key": (replica.folder / "keys/center.key", "center.key"),
        "token": (replica.folder / "keys/read.token", "read.token"),
        "program": (upgrade.new.path, "No such file"),
    }[slip]
    sound = shutil.copy2(file, file.with_suffix(".sound"))
    if slip == "settings":
        file.write_text(f"treads = 2\n{file.read_text()}")
    elif slip == "key":
        file.chmod(0o644)
    else:
        file.unlink()

    def warnings():
        return [each for each in replica.get("/v1/status")["warnings"] if "holds the upgrade back" in each]

    assert within(30, lambda: any(cause in each for each in warnings())), "only the trial of each minute would find it"
    federation.must_publish(2)
    wait_until(lambda: name(replica) in protocol(viewer)["held_back_by"], "the others name it")
    assert protocol(viewer)["active"] == upgrade.protocol - 1
    sound.replace(file)
    wait_until(lambda: not any(each.get("/v1/status")["warnings"] for each in federation.replicas), "it is mended")
    publish(federation, 3)
    await_program(federation.replicas, upgrade.new)


def test_the_new_commands_work_with_the_last_releases_replicas(study, tmp_path):
    upgrade = from_last_release(tmp_path / "installed")
    new = upgrade.new
    with split(upgrade.old, study, tmp_path / "federation").running() as federation:
        center, replica = federation.folder / "centers/area-1", federation.replicas[0]
        new.succeed("up", federation.folder)
        assert len(replica.get("/v1/status")["model_versions"]) == 1
        assert new.succeed("replay", federation.folder, "--period", 0).count("published") >= 4
        for command in "status", "show", "alarms", "causes", "history":
            assert new.succeed(command, center)
        assert "done" in new.succeed("study", center, "--json")

        settings = "--config", center / "replica-0.toml"
        new.succeed("verify", *settings)
        new.succeed("archive", *settings, tmp_path / "archive", "--keep", 1)
        new.succeed("backup", *settings, tmp_path / "backup")
        federation.kill(replica)
        shutil.rmtree(replica.data_dir)
        upgrade.old.succeed("restore", *settings, tmp_path / "backup")
        federation.restart([replica])
        assert all(replica.get(f"/v1/solutions/{snapshot}/area")["buses"] for snapshot in range(1, 5))


def stored_by_the_store(replica):
    folder = Path(replica.data_dir)
    with closing(sqlite3.connect(f"file:{folder}/rows.db?mode=ro", uri=True)) as rows:
        kept = [row for row in rows.execute("SELECT key, checksum FROM rows") if not row[0].startswith(b"ledger/")]
    return kept, sorted(replica.blobs())


@pytest.mark.parametrize("disk", ["own", "empty"])
def test_without_the_earlier_program_a_replica_waits_and_writes_nothing(upgrade, federation, disk):
    replica = federation.replicas[0]
    aside = upgrade.previous.rename(upgrade.previous.with_name("aside"))
    federation.kill(replica) if disk == "own" else federation.wipe(replica)
    before = stored_by_the_store(replica) if disk == "own" else ([], [])
    choose(replica, upgrade.new)
    federation.start([replica])
    wait_until(lambda: "event=awaiting_protocol" in federation.log(replica), "it waits")
    federation.must_publish(2, federation.one_per_center(1))
    health = replica.call("GET", "/v1/health")
    assert health.status == 503 and str(upgrade.previous) in health.json()["message"]
    federation.kill(replica)
    assert stored_by_the_store(replica) == before

    aside.rename(upgrade.previous)
    federation.restart([replica])
    assert running_program(replica) == upgrade.previous.resolve()
    install(federation, replica, upgrade.old)
    assert replica.get("/v1/solutions/2/area")["buses"]


@pytest.mark.parametrize("has_previous", [True, False])
def test_all_may_stop_and_start_with_the_new_program(upgrade, federation, has_previous):
    if not has_previous:
        upgrade.previous.unlink()
    federation.kill(*federation.replicas)
    for replica in federation.replicas:
        choose(replica, upgrade.new)
    federation.restart(federation.replicas)
    publish(federation, 2)
    await_program(federation.replicas, upgrade.new)
    assert federation.replicas[0].get("/v1/solutions/1/area")["buses"]


def test_the_last_founder_shuts_out_no_rollback(upgrade, study, tmp_path):
    federation = Deployment(upgrade.old, study, tmp_path)
    *early, last = federation.replicas
    witness, stopped = early[:2]
    try:
        federation.restart(early)
        for replica in early:
            install(federation, replica, upgrade.new)
        federation.kill(stopped)
        install(federation, last, upgrade.new)
        wait_until(lambda: protocol(witness)["held_back_by"] == [name(stopped)], "the last founder has its seat")
        install(federation, stopped, upgrade.old)
        assert protocol(stopped)["active"] < upgrade.protocol
    finally:
        federation.down()


def test_a_program_that_is_too_old_stops_and_harms_nothing(upgrade, federation, tmp_path):
    old, new, replica = upgrade.old, upgrade.new, federation.replicas[1]
    old.succeed("backup", "--config", replica.settings, tmp_path / "before")
    install_everywhere(federation, new)
    publish(federation, 2)
    await_program(federation.replicas, new)
    publish(federation, 3)
    federation.kill(replica)
    cause = f"uses protocol version {upgrade.protocol}, and this replica supports only protocol version"

    assert cause in refusal_of(old, replica)
    for command in ("backup", tmp_path / "after"), ("archive", tmp_path / "archive"), ("verify",):
        result = old.run(*command, "--config", replica.settings)
        assert result.returncode != 0 and cause in result.stdout + result.stderr, command
    federation.restart([replica])
    new.succeed("backup", "--config", replica.settings, tmp_path / "later")

    federation.wipe(replica)
    assert cause in old.run("restore", "--config", replica.settings, tmp_path / "later").stderr
    assert cause in refusal_of(old, replica)
    shutil.rmtree(replica.data_dir)
    old.succeed("restore", "--config", replica.settings, tmp_path / "before")
    assert cause in refusal_of(old, replica)
    replica.set("newest_protocol", upgrade.protocol - 1)
    assert "remove any `newest_protocol`" in refusal_of(new, replica)
    replica.set("newest_protocol", upgrade.protocol)

    federation.restart([replica])
    federation.must_publish(4, federation.one_per_center(1))
    assert all(replica.get(f"/v1/solutions/{snapshot}/area")["buses"] for snapshot in range(1, 5))
    assert not any(each.get("/v1/status")["other_histories"] for each in federation.replicas)
