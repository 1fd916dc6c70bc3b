"""A data folder is damaged, emptied or removed under a running replica."""

import os
import re
import shutil
import subprocess
import time
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

import isolated
import pytest
from deployment import Deployment
from namespaces import in_namespaces, mount_disk
from open_bugs import promised, within
from shims import build_shim
from tiny import Network

from harness.replica import wait_until
from history.machines import ISOLATE

PAGE = 4096


def damage(replica):
    """All pages but the first. The replica may happen to write those that it needs anew before it reads them."""
    for name in "rows.db", "rows.db-wal":
        with suppress(FileNotFoundError), Path(replica.data_dir, name).open("r+b") as rows:
            size = rows.seek(0, 2)
            rows.seek(PAGE)
            rows.write(b"\xff" * (size - PAGE))


def test_a_replica_whose_rows_are_damaged_under_it_recovers_by_itself(program, study, tmp_path):
    """A replica does not end over what its disk holds. It sets the data aside, and says so."""
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        for snapshot in range(1, 200):
            federation.must_publish(snapshot, federation.one_per_center(1))
            if replica.has_ended() or "event=restarting" in federation.log(replica):
                break
            damage(replica)

        assert within(30, lambda: replica.has_ended() or "is set aside" in federation.log(replica))
        promised(not replica.has_ended(), "the replica has ended")
        replica.hang_up()
        assert within(30, replica.is_healthy)
        assert replica.get("/v1/solutions/1/area")


# A replica whose data folder is emptied copies it from its siblings, also if nobody has stopped it first.


@pytest.fixture
def federation(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as started:
        started.must_publish(1)
        yield started


def names(replica):
    return {blob.name for blob in replica.blobs()}


def runs_anew(federation, replica):
    return "event=ready" in federation.log(replica).partition("event=restarting")[2]


def has_refilled(federation):
    replica, sibling, _ = federation.centers["area-1"]
    replica.hang_up()
    return replica.is_healthy() and names(replica) >= names(sibling) > set()


@pytest.mark.parametrize("removed", ["*", "rows.db-wal", "lock", "format"])
def test_it_restarts_and_refills_with_no_call(federation, removed):
    replica = federation.replicas[0]
    replica.pause()
    wait_until(replica.is_paused, "it has stopped")
    for entry in list(Path(replica.data_dir).glob(removed)):
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    replica.resume()
    promised(within(20, lambda: "event=restarting" in federation.log(replica)), "it has not noticed")
    assert within(60, lambda: runs_anew(federation, replica) and has_refilled(federation))
    federation.must_publish(2)


def test_it_makes_its_folders_for_blobs_anew(federation, tmp_path):
    replica = federation.replicas[0]
    Path(replica.data_dir, "blobs").rename(tmp_path / "elsewhere")
    with suppress(OSError, HTTPException):  # Its restart may break the connection.
        assert replica.get("/v1/solutions/1/area")
    promised(within(60, lambda: has_refilled(federation)), "it copies nothing back")
    assert replica.get("/v1/solutions/1/area")


TELLS_OF_LONG_SLEEPS_AND_OF_ITS_END = """
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void tell(const char* line) {
  write(2, line, strlen(line));
}

int nanosleep(const struct timespec* wanted, struct timespec* left) {
  if (wanted->tv_sec > 0 || wanted->tv_nsec > 100000000) {
    tell("shim=pause\\n");
  }
  return syscall(SYS_nanosleep, wanted, left);
}

int execve(const char* path, char* const words[], char* const variables[]) {
  tell("shim=end\\n");
  return syscall(SYS_execve, path, words, variables);
}
"""


def test_a_run_that_has_just_begun_ends_before_the_pause(program, tmp_path):
    """A replica that has found its folder emptied does not pass for one of its center's copies."""
    shimmed = os.environ | {"LD_PRELOAD": str(build_shim(TELLS_OF_LONG_SLEEPS_AND_OF_ITS_END, tmp_path))}
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.kill(replica)
        federation.restart([replica], shimmed)
        Path(replica.data_dir, "rows.db-wal").unlink()

        def since_it_noticed():
            return federation.log(replica).partition("event=restarting")[2]

        wait_until(lambda: "event=started" in since_it_noticed(), "it runs anew")
        promised(re.findall(r"shim=(\w+)", since_it_noticed())[0] == "end", "it has served on during the pause")


# A replica whose data folder is removed under it starts afresh, also while the removal is still going on.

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
def tiny_federation(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as started:
        yield started


def recovers(tiny_federation, replica):
    replica.hang_up()
    wait_until(lambda: replica.has_ended() or (replica.is_healthy() and replica.blobs()), "it has ended or serves")
    promised(not replica.has_ended(), f"it has exited: {tiny_federation.log(replica)[-300:]}")


def test_it_outlasts_a_long_removal(tiny_federation):
    replica = tiny_federation.replicas[0]

    def ends_during_the_removal():
        for _ in range(2000):
            shutil.rmtree(replica.data_dir, ignore_errors=True)
        return replica.has_ended()

    promised(not within(12, ends_during_the_removal), "it has exited")
    recovers(tiny_federation, replica)


def test_it_waits_for_a_folder_that_is_being_made_anew(tiny_federation, tmp_path):
    """The data folder is a link to another disk, and what it leads to is away for a while."""
    replica, disk = tiny_federation.replicas[0], tmp_path / "disk"
    tiny_federation.wipe(replica)
    disk.mkdir()
    Path(replica.data_dir).symlink_to(disk)
    tiny_federation.restart([replica])
    disk.rename(tmp_path / "removed")
    wait_until(lambda: "cannot use the data folder" in tiny_federation.log(replica), "it has tried to start")
    disk.mkdir()
    recovers(tiny_federation, replica)


def test_a_start_into_a_removal_does_not_blame_the_settings(tiny_federation, tmp_path):
    replica = tiny_federation.replicas[0]
    tiny_federation.wipe(replica)
    shimmed = os.environ | {"LD_PRELOAD": str(build_shim(REMOVES_THE_FOLDER_THAT_IT_HAS_MADE, tmp_path))}
    result = subprocess.run(replica.command, env=shimmed, capture_output=True, text=True, timeout=60, check=False)
    assert "No such file" in result.stderr
    promised(result.returncode == FAILURE, f"it ended with {result.returncode}, which systemd does not retry")


def test_it_counts_no_blob_that_the_removal_has_yet_to_reach(tiny_federation):
    """As `rm -r` does, which takes the rows first, is slow, and leaves a folder that has gained a file."""
    replica = tiny_federation.replicas[0]
    tiny_federation.must_publish(1)
    wait_until(lambda: names(replica) == names(tiny_federation.replicas[1]), "it has all blobs")
    tiny_federation.kill(replica)
    listed, ballast = replica.blobs(), Path(replica.data_dir, "blobs/0/ballast")
    for rows in Path(replica.data_dir).glob("rows.db*"):
        rows.unlink()
    tiny_federation.start([replica])

    def is_healthy_during_the_removal():
        ballast.touch()
        ballast.unlink()
        return replica.is_healthy()

    within(5, is_healthy_during_the_removal)
    for blob in listed:
        blob.unlink()
    promised(within(60, lambda: names(replica) >= {blob.name for blob in listed}), "it copies nothing back")


def test_a_solution_outlives_the_next_lost_disk(program, tmp_path):
    """Once a replica whose folder was removed is healthy again, a sibling's disk may be lost.

    The removal takes the rows, stalls until the replica is back, and then takes the blobs but not their folders.
    """
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        emptied, lost, absent = center = federation.centers["area-1"]
        federation.must_publish(1)
        federation.kill(emptied)
        for rows in Path(emptied.data_dir).glob("rows.db*"):
            rows.unlink()
        federation.restart([emptied])
        federation.kill(absent)
        federation.must_publish(2, [lost, *federation.one_per_center()[1:]])
        wait_until(lambda: names(emptied) >= names(lost), "both have every blob")

        for blob in emptied.blobs():
            blob.unlink(missing_ok=True)
        time.sleep(3)
        assert within(30, emptied.is_healthy)
        assert names(emptied) >= names(lost), "it is healthy without its blobs"

        federation.wipe(lost)
        federation.restart([lost, absent])
        assert all(replica.get("/v1/solutions/2/area")["buses"] for replica in center)


def mount_overlay(folder, layers):
    """With its layers on two file systems, it keeps no numbers for folders."""
    lower, upper = mount_disk(layers / "lower", "size=1m"), mount_disk(layers / "upper", "size=1g")
    for each in folder, upper / "files", upper / "work":
        each.mkdir(exist_ok=True)
    options = f"xino=off,lowerdir={lower},upperdir={upper}/files,workdir={upper}/work"
    subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", folder], check=True)


@pytest.fixture
def needs_overlays(tmp_path):
    script = "mount -t tmpfs t $0 && cd $0 && mkdir l u w m && mount -t overlay -o lowerdir=l,upperdir=u,workdir=w o m"
    probe = [*ISOLATE, "sh", "-c", f"{script} && mount -o remount m", tmp_path]
    isolated.skip_if_forbidden(probe, "it needs to mount an overlay")


@pytest.mark.usefixtures("needs_overlays")
@in_namespaces
def test_a_sound_replica_runs_on(program, study, tmp_path):
    """Some file systems give a folder a new inode number once it has left the cache. That is no reason to restart."""
    federation = Deployment(program, study, tmp_path)
    data = federation.center_folder("area-1") / "data"
    mount_overlay(data, tmp_path / "layers")
    with federation.running():
        federation.must_publish(1)

        def restarts_at_an_eviction():
            subprocess.run(["mount", "-o", "remount", data], check=True)
            return any("event=restarting" in federation.log(each) for each in federation.centers["area-1"])

        promised(not within(2, restarts_at_an_eviction), "it has restarted")
        federation.must_publish(2)
