"""A restored replica has forgotten what it confirmed since its backup, and nothing may rest on its word."""

import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from steps import publish, told

from harness.checker import Assessment
from harness.federation import split
from harness.processes import spawn
from harness.replica import wait_until

GRACE_S = 2


@pytest.fixture
def federation(program, study, tmp_path):
    federation = split(program, study, tmp_path / "federation")
    for file in federation.folder.glob("centers/*/replica-*.toml"):
        file.write_text(f"grace_s = {GRACE_S}\n{file.read_text()}")
    with federation.running() as started:
        yield started


def is_listening(replica):
    try:
        return replica.call("GET", "/v1/health")
    except OSError:
        return None


def operate(federation, verb, replica):
    settings = federation.folder / f"centers/{replica.center}/replica-{replica.replica}.toml"
    backup = federation.folder / f"backup-{replica.center}-{replica.replica}"
    federation.program.succeed(verb, "--config", settings, backup)


def test_it_waits_past_the_grace_for_the_only_other_holder(federation):
    restored, holder, absent = federation.centers["area-1"]
    publish(federation, 1)
    operate(federation, "backup", restored)
    federation.kill(absent)
    second = publish(federation, 2, through=federation.one_per_center())
    federation.kill(holder)
    federation.kill(restored)
    shutil.rmtree(restored.data_dir)
    operate(federation, "restore", restored)

    processes = [spawn(replica.command, subprocess.DEVNULL) for replica in (restored, absent)]
    try:
        time.sleep(4 * GRACE_S)
        assert not restored.is_healthy() and not absent.is_healthy()
        federation.restart([holder])
        wait_until(lambda: restored.is_healthy() and absent.is_healthy(), "all have caught up")
        assert told(Assessment(federation.one_per_center(), 2)) == told(second)
    finally:
        for process in processes:
            process.terminate()
            process.wait()


def test_a_backup_taken_at_any_moment_restores_whole(program, study, tmp_path):
    """Snapshots are published and their detail expires, while the replica loses its disk again and again."""
    federation = split(program, study, tmp_path / "federation")
    for file in federation.folder.glob("centers/area-1/replica-*.toml"):
        file.write_text(f"{file.read_text()}[retention]\ndetail_hours = 0.0001\n")
    spare = shutil.copytree(federation.folder, tmp_path / "spare") / "centers/area-1"
    elsewhere = "--config", spare / "replica-0.toml"
    with federation.running(), ThreadPoolExecutor(1) as pool:
        replica, through = federation.replicas[0], federation.one_per_center(1)
        publish(federation, 1)
        publishing = pool.submit(lambda: [publish(federation, number, 1, through) for number in range(2, 60)])
        turn = restored = 0
        while restored < 6 or not publishing.done():
            turn += 1
            if turn % 3 == 0:
                federation.kill(replica)
                with suppress(FileNotFoundError):  # Its last start may not have come so far.
                    shutil.rmtree(replica.data_dir)
                federation.start([replica])
                time.sleep(turn % 5 / 10)
            backup = tmp_path / f"backup-{turn}"
            if program.run("backup", "--config", replica.command[-1], backup).returncode == 0:
                shutil.rmtree(spare / "data", ignore_errors=True)
                result = program.run("restore", *elsewhere, backup)
                assert (result.returncode, result.stderr) == (0, "")
                if "records of 0 solutions" not in result.stdout:
                    program.succeed("verify", *elsewhere, "--outages", 1)
                    restored += 1
                shutil.rmtree(backup)
            assert turn < 1000, "too few backups succeed"
        publishing.result()


def test_a_replica_that_cannot_know_what_it_has_missed_is_not_backed_up(program, federation, tmp_path):
    behind, *others = federation.replicas
    backup = "backup", "--config", behind.command[-1]
    publish(federation, 1)
    program.succeed(*backup, tmp_path / "in step")
    federation.kill(behind)
    publish(federation, 2, through=federation.one_per_center(1))
    stopped = program.run(*backup, tmp_path / "stopped")
    assert (stopped.returncode, "is not serving" in stopped.stderr) == (0, True), stopped

    for replica in others:
        federation.kill(replica)
    federation.start([behind])
    wait_until(lambda: is_listening(behind), "it runs")
    refused = program.run(*backup, tmp_path / "behind")
    assert (refused.returncode, "may lack what its center has saved" in refused.stderr) == (1, True), refused
    assert not (tmp_path / "behind").exists()
    program.succeed(*backup, tmp_path / "behind", "--allow-behind")


def test_a_disk_that_lacks_what_its_replica_knows_is_not_backed_up(program, federation, tmp_path):
    """A copy from before a solution stands in for a disk that has taken no write since."""
    replica = federation.replicas[0]
    publish(federation, 1)
    program.succeed("backup", "--config", replica.command[-1], tmp_path / "earlier")
    settings = Path(replica.command[-1])
    stuck = settings.with_name("stuck.toml")
    stuck.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{tmp_path / "data"}"', settings.read_text()))
    program.succeed("restore", "--config", stuck, tmp_path / "earlier")
    publish(federation, 2, through=federation.one_per_center(0))
    refused = program.run("backup", "--config", stuck, tmp_path / "behind")
    assert (refused.returncode, "read-only" in refused.stderr, (tmp_path / "behind").exists()) == (1, True, False)


def test_a_whole_federation_comes_back_from_backups(federation):
    first = publish(federation, 1)
    for replica in federation.replicas:
        operate(federation, "backup", replica)
    for replica in federation.replicas:
        federation.kill(replica)
        shutil.rmtree(replica.data_dir)
        operate(federation, "restore", replica)
    federation.restart(federation.replicas)
    assert told(Assessment(federation.one_per_center(), 1)) == told(first)
    publish(federation, 2)


def test_a_restored_center_refuses_other_readings_for_an_id_that_was_published_since(federation):
    center = federation.centers["area-1"]
    for replica in center:
        operate(federation, "backup", replica)
    (area,) = (each for each in publish(federation, 1).solution["areas"] if each["center"] == "area-1")
    for replica in center:
        federation.kill(replica)
    for replica in center:
        shutil.rmtree(replica.data_dir)
        operate(federation, "restore", replica)
    federation.restart(center)
    path = f"/v1/snapshots/1?measured_at={area['measured_at']}"
    assert center[0].call("PUT", path, federation.snapshot_files(2)["area-1"]).status == 409
    assert center[1].call("PUT", path, federation.snapshot_files(1)["area-1"]).status == 200
