"""A retired key stops working, and secrets stay where they belong."""

import shutil
import socket
import tomllib
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from interconnection import Interconnection
from steps import publish

import tieline
from harness.federation import Federation, split
from harness.processes import spawn
from harness.replica import PATIENCE_S, wait_until


@pytest.fixture
def federation(program, study, tmp_path):
    with split(program, study, tmp_path / "federation").running() as started:
        publish(started, 1)
        yield started


def copy_keys(federation, folder):
    shutil.copytree(federation.folder, folder, ignore=shutil.ignore_patterns("data", "logs", "*.peers.pem"))
    return folder / "centers/area-1"


@contextmanager
def started_from(program, center, index):
    """Gives the replica's log."""
    log = center / "old.log"
    with log.open("wb") as output:
        process = spawn([program.path, "node", "--config", center / f"replica-{index}.toml"], output)
    try:
        yield log
    finally:
        process.kill()
        process.wait(PATIENCE_S)


def assert_shut_out(program, center, replica, cause):
    """With an empty disk, and at the replica's own address."""
    with started_from(program, center, replica.replica) as log:
        wait_until(lambda: cause in log.read_text() or replica.is_healthy(), "it is refused, or joins")
        assert not replica.is_healthy()
        wait_until(lambda: replica.metric("failed_peer_handshakes_total") > 30, "it has tried everyone several times")
        assert "event=connected" not in log.read_text()
        assert not [file for file in (center / "data").glob("*/blobs/**/*") if file.is_file()]
    replica.hang_up()
    shutil.rmtree(center / "data")


def restart_in_turn(federation, replicas):
    for replica in replicas:
        federation.kill(replica)
        federation.restart([replica])


def test_an_old_key_on_an_empty_disk_is_refused_even_by_replicas_that_restart_meanwhile(program, federation, tmp_path):
    old, center = copy_keys(federation, tmp_path / "old"), federation.centers["area-1"]
    program.succeed("renew", federation.folder / "centers/area-1")
    restart_in_turn(federation, center)
    publish(federation, 2)
    for replica in (center[0], center[2]):  # One that dials, and one that is dialled.
        federation.kill(replica)
        assert_shut_out(program, old, replica, "is retired")
        federation.restart([replica])

    for replica in federation.replicas:
        federation.kill(replica)
    shutil.rmtree(center[1].data_dir)
    with started_from(program, federation.folder / "centers/area-1", 1):
        assert_shut_out(program, old, center[0], "is retired")


def test_a_renewal_retires_the_key_of_a_replica_that_never_starts_again(program, federation, tmp_path):
    old, (*staying, lost) = copy_keys(federation, tmp_path / "old"), federation.centers["area-1"]
    federation.kill(lost)
    program.succeed("renew", federation.folder / "centers/area-1")
    restart_in_turn(federation, staying)
    assert_shut_out(program, old, lost, "is retired")


def test_retire_closes_the_open_connections_of_a_running_replica_at_every_center(program, federation):
    retired = federation.centers["area-1"][2]
    wait_until(lambda: retired.metric("connected_peers") == 8, "it is connected to all")
    assert "area-1/2 are retired" in program.succeed("retire", federation.folder / "centers/area-1", 2)
    wait_until(lambda: retired.metric("connected_peers") == 0, "all have hung up")
    publish(federation, 2, through=federation.one_per_center())
    assert retired.metric("connected_peers") == 0
    restart_in_turn(federation, [retired])
    assert retired.get("/v1/solutions/latest")["solution"]["snapshot"] == 2


def test_a_center_changes_its_authority_and_the_old_one_then_signs_in_vain(program, tmp_path):
    with ExitStack() as cleanup:
        grid = Interconnection(program, tmp_path, cleanup)
        grid.found()
        grid.publish()
        room = grid.rooms[1]
        old = copy_keys(room, tmp_path / "old")
        (room.center / "keys/authority.key").unlink()
        program.succeed("renew", room.center, "--authority")
        assert "have the amendment adopted first" in program.run("renew", room.center).stderr
        amendment = grid.draft()
        assert "area-1 adds a new authority" in grid.rooms[2].approve(amendment, "--dry-run")
        grid.adopt(amendment, [1, 2, 3])
        assert "renew it first" in program.run("renew", room.center, "--drop-old-authority").stderr

        program.succeed("renew", room.center)
        program.succeed("renew", room.center, "--drop-old-authority")
        amendment = grid.draft()
        assert "renew it first" in program.run("approve", room.center, amendment).stderr
        room.restart_in_turn()
        grid.publish()
        shutil.copy(room.charter, old.parents[1])
        for _ in range(5):  # More recent than any that the new authority has issued.
            program.succeed("renew", old)
        room.kill(room.replicas[0])
        assert_shut_out(program, old, room.replicas[0], "is retired")
        room.start()

        grid.adopt(amendment, [1, 2, 3])
        grid.publish()
        room.kill(room.replicas[0])
        assert_shut_out(program, old, room.replicas[0], "unknown ca")
        log = grid.rooms[2].center / "logs/replica-0.log"
        assert 'event=handshake_failed address=127.0.0.1 cause="its certificate is not accepted' in log.read_text()


def test_a_failed_handshake_is_logged_and_counted_and_a_probe_of_the_port_is_not(federation):
    replica, center = federation.replicas[0], federation.folder / "centers/area-1"
    host, port = tomllib.loads(Path(replica.command[-1]).read_text())["address"].split(":")
    socket.create_connection((host, int(port))).close()
    for _ in range(3):
        with socket.create_connection((host, int(port))) as caller:
            caller.sendall(b"GET / HTTP/1.1\r\n\r\n")
            caller.recv(100)
    log = center / "logs/replica-0.log"
    wait_until(lambda: replica.metric("failed_peer_handshakes_total") >= 3, "they are counted")
    assert replica.metric("failed_peer_handshakes_total") == 3
    assert log.read_text().count('event=handshake_failed address=127.0.0.1 cause="http request') == 1


def test_each_machine_runs_from_a_folder_with_only_its_own_key(program, study, tmp_path):
    whole = split(program, study, tmp_path / "whole").folder
    with ExitStack() as cleanup:
        for index in range(3):
            machine = tmp_path / f"machine-{index}"
            program.succeed("pack", whole / "centers/area-1", index, machine)
            holders = [file.name for file in machine.rglob("*.*") if "PRIVATE KEY" in file.read_text()]
            assert holders == [f"replica-{index}.key"]
            cleanup.enter_context(started_from(program, machine / "centers/area-1", index))
        others, first = Federation(program, whole), Federation(program, tmp_path / "machine-0")
        cleanup.callback(others.down)
        others.up("--only", "area-2", "--only", "area-3")
        first.up("--only", "area-1/0")
        cleanup.callback(first.replicas[0].hang_up)
        files = others.snapshot_files(1) | {"area-1": (whole / "centers/area-1/snapshots/1.csv").read_bytes()}
        assert others.publish(1, files, first.replicas + others.one_per_center()).outcome["state"] == "published"


def test_status_warns_of_a_key_that_belongs_on_another_machine(program, study, tmp_path):
    federation = split(program, study, tmp_path)
    charter = tmp_path / "federation.toml"
    last = tomllib.loads(charter.read_text())["centers"][0]["replicas"][2]
    # The same address in a spelling that passes for another machine's.
    charter.write_text(charter.read_text().replace(last, last.replace("127.0.0.1", "127.1")))
    settings = tmp_path / "centers/area-1/replica-2.toml"
    settings.write_text(settings.read_text().replace(last, last.replace("127.0.0.1", "127.1")))
    with federation.running():
        replica, keys = federation.replicas[0], tmp_path / "centers/area-1/keys"

        def named():
            return [Path(each.split()[0]).name for each in replica.get("/v1/status")["warnings"] if "belong" in each]

        assert named() == ["replica-2.key", "authority.key"]
        (keys / "authority.key").unlink()
        assert named() == ["replica-2.key"]


@pytest.mark.parametrize("mode", [0o640, 0o620, 0o604, 0o602])
def test_a_secret_that_others_can_read_or_write_is_refused_wherever_it_is_taken(program, study, tmp_path, mode):
    center = split(program, study, tmp_path / "federation").folder / "centers/area-1"
    url = "http://" + tomllib.loads((center / "replica-0.toml").read_text())["http"]
    node = ("node", "--config", center / "replica-0.toml")
    for name, command in (
        ("authority.key", ("renew", center)),
        ("authority.key", ("retire", center, 1)),
        ("read.token", ("status", center)),
        ("read.token", ("status", url, "--token-file", center / "keys/read.token")),
        ("replica-0.key", ("pack", center, 0, tmp_path / "packed")),
        ("replica-0.key", node),
        ("center.key", node),
        ("admin.token", node),
    ):
        file = center / "keys" / name
        file.chmod(mode)
        result = program.run(*command)
        assert (result.returncode, f"chmod 600 {file}" in result.stderr) == (2, True), (command, result.stderr)
        file.chmod(0o600)
    (center / "keys/submit.token").chmod(mode)
    with pytest.raises(PermissionError, match="chmod 600"):
        tieline.Client.from_folder(center)
