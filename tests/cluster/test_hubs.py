"""A federation whose members reach each other through hubs. Two of its six centers are hubs, so four are a quorum."""

import os
import re
import shutil
import signal
import tomllib
from contextlib import contextmanager
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import isolated
import pytest
from amendments import await_adoption
from steps import publish
from studying import done

from harness.clocks import wrong_clock
from harness.federation import now, split
from harness.replica import at_once, wait_until
from history import machines
from history.crowd import await_health
from history.machines import Machine

HUBS = ("area-2", "area-5")


@pytest.fixture(scope="module")
def six(program, tmp_path_factory):
    folder = tmp_path_factory.mktemp("six")
    sizes = "--areas 6 --buses 360 --ties 18 --contingencies 24 --snapshots 4"
    program.succeed("synth", folder, *sizes.split())
    return folder


@pytest.fixture
def federation(program, six, tmp_path):
    with split(program, six, tmp_path / "federation", "--hubs", ",".join(HUBS), "--deadline", 20).running() as started:
        wait_until(lambda: all(each.metric("connected_peers") == 17 for each in started.replicas), "all reach all")
        yield started


def members(federation):
    return [each for each in federation.replicas if each.center not in HUBS]


@contextmanager
def paused(replicas):
    for replica in replicas:
        os.kill(replica.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for replica in replicas:
            os.kill(replica.pid, signal.SIGCONT)


def test_snapshots_publish_through_hubs_while_any_one_replica_of_each_center_is_paused(federation):
    publish(federation, 1)
    assert sum(each.metric("relayed_messages_total") for each in federation.replicas) > 0
    assert sum(each.metric("peer_connections") for each in members(federation)) < 12 * 17
    for index in range(3):
        with paused(federation.one_per_center(index)):
            files = federation.snapshot_files(index + 2)
            assert federation.publish(index + 2, files, federation.one_per_center(index + 1)).solution


def test_members_whose_hubs_are_all_gone_connect_and_name_just_those_as_missing(federation):
    for replica in federation.centers[HUBS[0]]:
        federation.kill(replica)
    with paused(federation.centers[HUBS[1]]):
        through = [each for each in members(federation) if each.replica == 0]
        federation.publish(1, federation.snapshot_files(1), through)
        for replica in through:
            wait_until(lambda each=replica: each.metric("snapshots_incomplete_total") == 1, "the ledger has decided")
            assert replica.outcome(1)["missing_areas"] == list(HUBS)


def test_hubs_that_fail_just_before_a_snapshot_get_no_other_center_blamed_or_estimated(program, six, tmp_path):
    with split(program, six, tmp_path / "federation", "--hubs", HUBS[0], "--deadline", 2).running() as federation:
        asker = federation.replicas[0]
        asker.succeed("PUT", "/v1/advisory", b'{"every_cycle": true}')
        files = federation.snapshot_files(1)
        snapshot = next(each for each in range(1, 100) if federation.publish(each, files).solution) + 1
        through = [each for each in federation.one_per_center() if each.center != HUBS[0]]
        with paused(federation.centers[HUBS[0]]):
            measured_at = now()
            at_once(through, lambda each: each.submit(snapshot, measured_at, files[each.center]))
            path = f"/v1/studies?snapshot={snapshot}"
            wait_until(lambda: asker.get(path)["studies"], "there is an advisory study")
            wait_until(lambda: not asker.outcome(snapshot).get("overdue"), "the ledger has decided")
            assert asker.outcome(snapshot)["missing_areas"] == [HUBS[0]]
            assert {tuple(each["absent"]) for each in asker.get(path)["studies"]} == {(HUBS[0],)}


def test_fast_clocks_at_the_hubs_move_no_others_time_and_erase_no_forecast(federation, tmp_path):
    time = (datetime.now(UTC) + timedelta(hours=2)).strftime("%Y-%m-%dT%H:00:00Z")
    files, asker = federation.snapshot_files(2), federation.replicas[0]
    hubs = [each for each in federation.replicas if each.center in HUBS]
    publish(federation, 1)
    for replica in federation.one_per_center():
        replica.succeed("PUT", f"/v1/forecast?for={time}", files[replica.center])
    for snapshot, offset_s in ((2, 4 * 3600), (3, 0)):
        for replica in hubs:
            federation.kill(replica)
        federation.restart(hubs, wrong_clock(offset_s, tmp_path) if offset_s else None)
        wrong = hubs if offset_s else []
        wait_until(
            lambda off=wrong: (
                [each for each in federation.replicas if abs(each.metric("clock_offset_seconds")) > 60] == off
            ),
            "just the wrong clocks are called wrong",
        )
        assert asker.call("PUT", f"/v1/snapshots/9?measured_at={time}", files[asker.center]).status == 400
        publish(federation, snapshot)
    assert done(asker, snapshot=1, forecast_for=time, outages=[], deadline_s=60)["without_forecast"] == []


def cut_the_last_member_from_the_hub(everyone: list[Machine]) -> None:
    assert not await_health([machine.node for machine in everyone])
    hub, last = ([each for each in everyone if each.node.center == name] for name in (HUBS[0], "area-6"))
    machines.cut(pair for one in hub for other in last for pair in ((one, other), (other, one)))
    last[2].kill()
    last[2].start()
    assert not await_health([last[2].node])


def test_a_member_cut_from_the_hubs_is_dialled_by_those_that_are_not(program, six, tmp_path):
    isolated.play(cut_the_last_member_from_the_hub, program.path, six, tmp_path, replicas=3, hubs=HUBS[0])


def test_a_member_that_never_met_a_replica_refuses_its_retired_key_without_the_hubs(program, federation, tmp_path):
    center, witness = federation.folder / "centers/area-1", federation.centers["area-6"][0]
    shutil.copytree(federation.folder, tmp_path / "old", ignore=shutil.ignore_patterns("data", "logs", "*.peers.pem*"))
    federation.kill(federation.centers["area-1"][2])
    assert "area-1/2 are retired" in program.succeed("retire", center, 2)
    newer = (center / "keys/replica-2.pem").read_text()
    known = federation.folder / "centers/area-6/keys/replica-0.peers.pem"
    wait_until(lambda: known.exists() and newer in known.read_text(), "the hub has passed the news on")
    for replica in federation.replicas:
        federation.kill(replica)
    command = [str(program.path), "node", "--config", str(tmp_path / "old/centers/area-1/replica-2.toml")]
    federation.start([witness, replace(federation.centers["area-1"][2], command=command)])
    log, refusal = federation.folder / "restarted-area-6-0.log", "area-1/2 is retired"
    wait_until(lambda: refusal in log.read_text() or "event=connected" in log.read_text(), "the old key has called")
    assert "event=connected" not in log.read_text()


def test_an_amendment_changes_the_hubs_while_a_replica_is_down(program, federation, tmp_path):
    publish(federation, 1)
    federation.kill(absent := federation.centers["area-4"][1])
    charter = (federation.folder / "federation.toml").read_text().replace("format = 1", "format = 1\nrevision = 1")
    (tmp_path / "next.toml").write_text(re.sub(r"hubs = .*", 'hubs = ["area-3"]', charter))
    for center in federation.centers:
        said = program.succeed("approve", federation.folder / "centers" / center, tmp_path / "next.toml")
        assert 'becomes hubs = ["area-3"]' in said
    await_adoption(tmp_path / "next.toml", [each for each in federation.replicas if each is not absent])
    federation.restart([absent])
    publish(federation, 2)
    assert {each.center for each in federation.replicas if each.metric("relayed_messages_total")} == {"area-3"}


@pytest.mark.parametrize(("areas", "options", "hubs"), [(64, [], 0), (65, [], 3), (65, ["--no-hubs"], 0)])
def test_only_a_large_federation_gets_hubs_by_default(program, tmp_path, areas, options, hubs):
    sizes = f"--areas {areas} --buses 1950 --ties 195 --contingencies 65 --snapshots 1"
    program.succeed("synth", tmp_path / "study", *sizes.split())
    split(program, tmp_path / "study", tmp_path / "federation", "--replicas", 1, *options)
    settings = tomllib.loads((tmp_path / "federation/federation.toml").read_text())["settings"]
    assert len(settings.get("hubs", [])) == hubs


def test_a_hub_that_is_no_center_is_refused_by_name(program, six, tmp_path):
    refused = program.run("split", six, tmp_path / "federation", "--hubs", "area-1,area-9")
    assert refused.returncode == 2
    assert "'area-9' is no center" in refused.stderr
    assert not (tmp_path / "federation").exists()
