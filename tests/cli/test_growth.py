"""What a center's new replicas take over, and what it does while they are late."""

import os
import tomllib
from contextlib import ExitStack

import pytest
from amendments import approve, await_adoption
from deployment import Deployment, Installed
from growth import grow, place, start_new_replica
from tiny import Network


@pytest.fixture
def federation(program, tmp_path):
    """Not yet started."""
    return Deployment(program, Network().write(tmp_path / "study"), tmp_path)


def limit(replica, gigabytes):
    replica.settings.write_text(f"{replica.settings.read_text()}\n[retention]\nsolution_gb = {gigabytes}\n")


def settings_of_a_new_replica(federation):
    assert place(federation, 3).returncode == 0
    return tomllib.loads((federation.center_folder("area-1") / "replica-3.toml").read_text())


def test_a_new_replica_takes_the_settings_that_most_have(federation):
    for replica, gigabytes in zip(federation.centers["area-1"], [0.000005, 5000, 5000], strict=True):
        replica.set("studies_per_minute", 0)
        limit(replica, gigabytes)
    settings = settings_of_a_new_replica(federation)
    assert (settings["retention"], settings["studies_per_minute"]) == ({"solution_gb": 5000}, 0)


def test_no_replica_is_added_while_no_limit_has_a_majority(federation):
    limit(federation.replicas[0], 1)
    limit(federation.replicas[1], 2)
    result = place(federation, 3)
    assert (result.returncode, "retention.solution_gb" in result.stderr) == (2, True)


def test_the_limits_that_the_machines_run_with_count_and_not_the_operators_copies(program, federation, tmp_path):
    copies = federation.centers["area-1"]
    federation.move_to_own_folders("area-1")
    for copy, running in zip(copies, federation.centers["area-1"], strict=True):
        limit(copy, 1)
        limit(running, 500)
    with federation.running():
        assert settings_of_a_new_replica(federation)["retention"] == {"solution_gb": 500}
        result = program.run("pack", federation.center_folder("area-1"), 1, tmp_path / "spare")
        assert (result.returncode, "retention.solution_gb" in result.stderr) == (2, True)


def test_a_center_that_would_be_half_new_waits_for_its_new_replica(program, tmp_path):
    draft = tmp_path / "next.toml"
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        grow(federation, 1, draft)
        assert "once that runs" in approve(federation, "area-1", draft).stdout
        assert "awaits area-1" in approve(federation, "area-2", draft).stdout
        federation.must_publish(1)
        start_new_replica(federation, 1, draft)
        await_adoption(draft, federation.replicas)
        federation.must_publish(2)


@pytest.mark.parametrize("start", ["node", "packed", "up"])
def test_a_new_replica_may_start_last_with_the_old_charter_and_after_a_restart(program, tmp_path, start):
    draft = tmp_path / "next.toml"
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        lone = federation.replicas[0]
        grow(federation, 1, draft)
        assert [approve(federation, each, draft).returncode for each in federation.centers] == [0, 0]
        federation.kill(lone)
        federation.restart([lone])
        federation.must_publish(1)

        machine = tmp_path / "new"
        new = (
            Installed(program, lone.folder / "replica-1.toml")
            if start == "node"
            else federation.pack("area-1", 1, machine)
        )
        with ExitStack() as stack:
            if start == "up":
                stack.callback(program.run, "down", machine)
                program.succeed("up", machine, "--only", "area-1/1")
            else:
                federation.replicas.append(new)
                federation.start([new])
            await_adoption(draft, [*federation.replicas, new])
            federation.must_publish(2)


def test_a_new_replicas_certificate_is_extended_from_a_folder_with_the_old_charter(program, federation, tmp_path):
    center, draft = federation.center_folder("area-1"), tmp_path / "next.toml"
    program.succeed("renew", center, "--hours", 1)
    federation.move_to_own_folders(*federation.centers)
    with federation.running():
        grow(federation, 3, draft)
        start_new_replica(federation, 3, draft)
        for replica in federation.one_per_center():
            replica.succeed("POST", "/v1/approvals", draft.read_bytes())
        await_adoption(draft, federation.replicas)
        assert "Replica 3 is good until" in program.succeed("renew", center, "--extend")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's files")
def test_a_charter_that_root_fetches_stays_its_owners(program, federation, tmp_path):
    draft, owner = tmp_path / "next.toml", 4321
    federation.move_to_own_folders(*federation.centers)
    with federation.running():
        grow(federation, 3, draft)
        for replica in federation.one_per_center():
            replica.succeed("POST", "/v1/approvals", draft.read_bytes())
        await_adoption(draft, federation.replicas)
        os.chown(federation.charter, owner, owner)
        assert "up to revision 1" in program.run("status", federation.center_folder("area-1")).stderr
        assert federation.charter.stat().st_uid == owner


@pytest.mark.parametrize("index", [1, 3], ids=["moved", "added"])
def test_a_mistake_in_a_replicas_settings_is_named_with_its_line(federation, index):
    settings = federation.replicas[1].settings
    settings.write_text(f"\ngrace_s = = 1\n{settings.read_text()}")
    result = place(federation, index)
    assert (result.returncode, f"{settings.name}:2" in result.stderr) == (2, True), result.stderr
