"""A restored replica has forgotten what it confirmed since its backup, and nothing may rest on its word."""

import shutil
import subprocess
import time

import pytest
from steps import publish, told

from harness.checker import Assessment
from harness.federation import split
from harness.replica import wait_until

GRACE_S = 2


@pytest.fixture
def federation(program, study, tmp_path):
    federation = split(program, study, tmp_path / "federation")
    for file in federation.folder.glob("centers/*/replica-*.toml"):
        file.write_text(f"grace_s = {GRACE_S}\n{file.read_text()}")
    with federation.running() as started:
        yield started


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

    processes = [subprocess.Popen(replica.command, stderr=subprocess.DEVNULL) for replica in (restored, absent)]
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
