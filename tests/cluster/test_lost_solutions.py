"""A center that has lost solutions at every replica goes on working, and says what it has lost."""

import os
import re
import shutil
import signal

import pytest
from deployment import Deployment
from open_bugs import open_bug, promised
from studying import HEADER, ranked, tomorrow
from tiny import Network

from harness.replica import wait_until

NOT_FOUND, UNAVAILABLE = 404, 503


@pytest.fixture
def federation(program, tmp_path):
    """Of solutions 1 to 3, area-1's backups have the first."""
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as started:
        started.must_publish(1)
        for replica in started.centers["area-1"]:
            program.succeed("backup", "--config", replica.settings, tmp_path / f"backup-{replica.replica}")
        started.must_publish(2)
        started.must_publish(3)
        yield started


def await_count(center, count):
    wait_until(lambda: all(each.metric("lost_solutions") == count for each in center), f"all count {count}")


def told_of_losses(replica):
    return [
        warning
        for warning in replica.get("/v1/status")["warnings"]
        if re.search(r"has lost (its part|\d+ of)", warning)
    ]


def assert_lost(replica, path):
    answer = replica.call("GET", path)
    assert (answer.status, "was lost at every replica" in answer.json()["message"]) == (UNAVAILABLE, True), answer


def test_after_the_loss_of_all_disks(program, federation):
    center = federation.centers["area-1"]
    federation.wipe(*center)
    for _ in range(2):  # The second start finds the losses recorded.
        federation.restart(center)
        await_count(center, 3)
        for replica in center:
            assert ["3 solutions, from 1 to 3" in each for each in told_of_losses(replica)] == [True]
            assert_lost(replica, "/v1/solutions/2")
            assert_lost(replica, "/v1/solutions/2/area")
        assert "has lost its part of 3 solutions" in program.run("status", federation.center_folder("area-1")).stdout
        federation.kill(*center)
    assert not told_of_losses(federation.centers["area-2"][0])


def test_a_backup_that_is_restored_later_lessens_the_loss_at_every_replica(program, federation, tmp_path):
    first, *others = center = federation.centers["area-1"]
    federation.wipe(*center)
    federation.restart(center)
    await_count(center, 3)
    federation.wipe(first)
    program.succeed("restore", "--config", first.settings, tmp_path / "backup-0")
    federation.restart([first])
    await_count(center, 2)
    assert ["from 2 to 3" in each for each in told_of_losses(others[0])] == [True]
    assert others[0].get("/v1/solutions/1/area")["buses"]


def test_blobs_that_no_replica_has_count_too(federation):
    center = federation.centers["area-1"]
    earlier = {blob.name for replica in center for blob in replica.blobs()}
    federation.must_publish(4)
    wait_until(lambda: all(replica.get("/v1/solutions/4/area") for replica in center), "all serve it")
    federation.kill(*center)
    shutil.rmtree(center[0].data_dir)
    for replica in center[1:]:
        for blob in replica.blobs():
            if blob.name not in earlier:
                blob.unlink()
    federation.restart(center)
    wait_until(lambda: all(told_of_losses(replica) for replica in center), "all tell")
    assert_lost(center[1], "/v1/solutions/4/area")


def test_files_that_leave_every_running_replica_are_told_of_until_one_comes_back(program, federation, tmp_path):
    center = federation.centers["area-1"]
    earlier = {blob.name for replica in center for blob in replica.blobs()}
    federation.must_publish(4)
    for replica in center:
        replica.outcome(4)
        program.succeed("backup", "--config", replica.settings, tmp_path / f"synced-{replica.replica}")
    # Paused, they cannot copy from each other meanwhile.
    for replica in center:
        os.kill(replica.pid, signal.SIGSTOP)
    taken = {blob: blob.read_bytes() for each in center for blob in each.blobs() if blob.name not in earlier}
    for blob in taken:
        blob.unlink()
    for replica in center:
        os.kill(replica.pid, signal.SIGCONT)
    wait_until(lambda: all(each.metric("lost_files") > 0 and told_of_losses(each) for each in center), "all tell")
    federation.kill(*center)
    federation.restart(center)
    wait_until(lambda: all(each.metric("lost_files") > 0 for each in center), "all tell after a restart")
    assert_lost(center[0], "/v1/solutions/4/area")
    for blob, content in taken.items():
        if blob.is_relative_to(center[1].data_dir):
            blob.write_bytes(content)
    wait_until(lambda: not any(each.metric("lost_files") or told_of_losses(each) for each in center), "none tells")
    assert center[0].get("/v1/solutions/4/area")["buses"]


@pytest.mark.parametrize("archives", [3, 1])
def test_what_an_archive_still_serves_is_not_lost(program, federation, tmp_path, archives):
    center = federation.centers["area-1"]
    for replica in center[-archives:]:
        # A backup waits until the disk has all that the center has decided.
        replica.outcome(3)
        program.succeed("backup", "--config", replica.settings, tmp_path / f"synced-{replica.replica}")
        program.succeed("archive", "--config", replica.settings, tmp_path / f"archive-{replica.replica}", "--keep", 1)
    federation.wipe(*center)
    federation.restart(center)
    await_count(center, 1)
    assert ["solution 3," in each for each in told_of_losses(center[0])] == [True]
    assert center[0].get("/v1/solutions/1/area")["buses"]


@open_bug("lost-latest-solution-refuses-a-forecast")
def test_a_forecast_is_taken_while_the_latest_solution_is_lost(program, federation, tmp_path):
    center = federation.centers["area-1"]
    federation.wipe(*center)
    for replica in center:
        program.succeed("restore", "--config", replica.settings, tmp_path / f"backup-{replica.replica}")
    federation.restart(center)
    await_count(center, 2)
    path, rows = ranked(center[0], f"/v1/forecast?for={tomorrow()}"), f"{HEADER}gen,1,pg,90\n".encode()
    promised((answer := center[0].call("PUT", path, rows)).status != NOT_FOUND, answer)
    center[0].succeed("PUT", path, rows)
