"""A replica whose data folder is removed under it starts afresh, also while the removal is still going on."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from deployment import Deployment
from open_bugs import promised, within
from shims import build_shim
from tiny import Network

from harness.replica import wait_until

FAILURE = 1
REMOVES_THE_FOLDER_THAT_IT_HAS_MADE = """
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int fchmodat(int folder, const char* path, mode_t mode, int flags) {
  if (strstr(path, "/blobs")) {
    rmdir(path);
  }
  return chmod(path, mode);
}
"""


@pytest.fixture
def federation(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as started:
        yield started


def names(replica):
    return {blob.name for blob in replica.blobs()}


def recovers(federation, replica):
    replica.hang_up()
    wait_until(lambda: replica.has_ended() or (replica.is_healthy() and replica.blobs()), "it has ended or serves")
    promised(not replica.has_ended(), f"it has exited: {federation.log(replica)[-300:]}")


def test_it_outlasts_a_long_removal(federation):
    replica = federation.replicas[0]

    def ends_during_the_removal():
        for _ in range(2000):
            shutil.rmtree(replica.data_dir, ignore_errors=True)
        return replica.has_ended()

    promised(not within(12, ends_during_the_removal), "it has exited")
    recovers(federation, replica)


def test_it_waits_for_a_folder_that_is_being_made_anew(federation, tmp_path):
    """The data folder is a link to another disk, and what it leads to is away for a while."""
    replica, disk = federation.replicas[0], tmp_path / "disk"
    federation.wipe(replica)
    disk.mkdir()
    Path(replica.data_dir).symlink_to(disk)
    federation.restart([replica])
    disk.rename(tmp_path / "removed")
    wait_until(lambda: "cannot use the data folder" in federation.log(replica), "it has tried to start")
    disk.mkdir()
    recovers(federation, replica)


def test_a_start_into_a_removal_does_not_blame_the_settings(federation, tmp_path):
    replica = federation.replicas[0]
    federation.wipe(replica)
    shimmed = os.environ | {"LD_PRELOAD": str(build_shim(REMOVES_THE_FOLDER_THAT_IT_HAS_MADE, tmp_path))}
    result = subprocess.run(replica.command, env=shimmed, capture_output=True, text=True, timeout=60, check=False)
    assert "No such file" in result.stderr
    promised(result.returncode == FAILURE, f"it ended with {result.returncode}, which systemd does not retry")


def test_it_counts_no_blob_that_the_removal_has_yet_to_reach(federation):
    """As `rm -r` does, which takes the rows first, is slow, and leaves a folder that has gained a file."""
    replica = federation.replicas[0]
    federation.must_publish(1)
    wait_until(lambda: names(replica) == names(federation.replicas[1]), "it has all blobs")
    federation.kill(replica)
    listed, ballast = replica.blobs(), Path(replica.data_dir, "blobs/0/ballast")
    for rows in Path(replica.data_dir).glob("rows.db*"):
        rows.unlink()
    federation.start([replica])

    def is_healthy_during_the_removal():
        ballast.touch()
        ballast.unlink()
        return replica.is_healthy()

    within(5, is_healthy_during_the_removal)
    for blob in listed:
        blob.unlink()
    promised(within(60, lambda: names(replica) >= {blob.name for blob in listed}), "it copies nothing back")
