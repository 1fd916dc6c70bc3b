"""A federation whose members reach each other through hubs. Two of its six centers are hubs, so four are a quorum."""

import os
import re
import shutil
import signal
import tomllib
from contextlib import contextmanager
from dataclasses import replace

import pytest
from amendments import await_adoption
from steps import publish

from harness.federation import split
from harness.replica import wait_until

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
