"""What a center's new replicas take over, and what it does while they are late."""

import os
import re
import socket
import subprocess
import tomllib
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment, Installed
from growth import grow, place, start_new_replica
from namespaces import in_namespaces
from open_bugs import within
from tiny import Network
from wide_area import WideArea

from history import machines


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


@in_namespaces
def test_a_center_serves_though_its_new_replica_reaches_no_http_port(program, tmp_path):
    draft, host = tmp_path / "next.toml", machines.address(2)
    with WideArea(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        lone = federation.replicas[0]
        machines.add_machines(range(2, 3))
        firewall = f"ip rule add priority 1 from {host} ipproto tcp dport {urlsplit(lone.url).port} blackhole"
        subprocess.run(firewall.split(), check=True)
        cards = write_cards(federation)
        program.succeed("place", lone.folder, 1, f"{host}:7000")
        program.succeed(*draft_command(federation, cards, draft))
        assert [approve(federation, each, draft).returncode for each in federation.centers] == [0, 0]

        new = federation.pack("area-1", 1, tmp_path / "new")
        with subprocess.Popen(["nsenter", "--net=/run/netns/m2", *new.command]) as process:
            try:
                within(15, lambda: "revision=1" in federation.log(lone) and not lone.is_healthy())
                assert within(20, lone.is_healthy), "the center has grown, and its new replica never hears of that"
                federation.must_publish(1)
            finally:
                process.kill()


def test_a_new_replica_tries_its_port_and_its_folder_before_it_waits(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        with socket.create_server(("127.0.0.1", 0)) as taken:
            port = taken.getsockname()[1]
            program.succeed("place", federation.replicas[0].folder, 1, f"127.0.0.2:{port}")
            new = federation.pack("area-1", 1, tmp_path / "new")
            new.settings.write_text(re.sub(r"(?m)^http = .*", f'http = "127.0.0.1:{port}"', new.settings.read_text()))

            def complaint():
                return subprocess.run(new.command, capture_output=True, text=True, timeout=30, check=False).stderr

            assert "cannot listen for clients" in complaint()
        Path(new.data_dir).parent.mkdir(parents=True, exist_ok=True)
        Path(new.data_dir).touch()
        assert "cannot use the data folder" in complaint()


@pytest.mark.parametrize("limit", ["solution_hours", "detail_hours"])
def test_new_machines_erase_nothing_that_the_old_ones_kept(program, study, tmp_path, limit):
    federation = Deployment(program, study, tmp_path)
    for replica in federation.centers["area-1"]:
        replica.settings.write_text(f"{replica.settings.read_text()}[retention]\n{limit} = 0.0001\n")
    federation.move_to_own_folders("area-1")
    for replica in federation.centers["area-1"]:
        replica.settings.write_text(replica.settings.read_text().replace(f"{limit} = 0.0001", f"{limit} = 8760"))
    with federation.running():
        staying = federation.replicas[2]
        for snapshot in (1, 2):
            federation.publish(snapshot, federation.snapshot_files(snapshot))
        key = staying.get("/v1/solutions/1/contingencies?status=solved")["contingencies"][0]["key"]
        path = f"/v1/solutions/1/area?contingency={key}"
        assert staying.get(path)["buses"]

        for index in (0, 1):
            trial = program.run("pack", federation.center_folder("area-1"), index, tmp_path / f"trial-{index}")
            if trial.returncode != 0:
                assert f"lower retention.{limit}" in trial.stderr
                return
            federation.kill(federation.replicas[index])
            federation.replicas[index] = federation.pack("area-1", index, tmp_path / f"new-{index}")
            federation.restart([federation.replicas[index]])

        assert not within(30, lambda: staying.call("GET", path).status == 410), "a year's detail is erased"


@pytest.mark.parametrize("limit", ["detail_hours", "detail_gb"])
def test_a_default_counts_as_a_limit(program, study, tmp_path, limit):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-1")
    for replica in federation.centers["area-1"]:
        replica.settings.write_text(f"{replica.settings.read_text()}[retention]\n{limit} = 8760\n")
    with federation.running():
        result = program.run("pack", federation.center_folder("area-1"), 0, tmp_path / "new")
    assert f"lower retention.{limit}" in result.stderr
