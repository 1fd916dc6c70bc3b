"""A disk hangs, or stays full until its replica has no more memory for what it cannot write."""

from pathlib import Path

from deployment import Deployment
from namespaces import in_namespaces, mount_disk
from open_bugs import open_bug, promised
from shims import build_shim
from stalled_ledger import MOST_RECORDS, fill, has_stopped, position_at
from studying import counted
from test_files_on_one_disk import deploy
from test_long_full_disks import NO_READINGS

from harness.federation import now
from harness.replica import at_once, wait_until

SYNCS_THAT_HANG = """
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int after_the_hang(long call, int file) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  readlink(link, path, sizeof path - 1);
  while (strstr(path, "/data/replica-") && access(getenv("HANGS_WHILE"), F_OK) == 0) usleep(10000);
  return syscall(call, file);
}
int fsync(int file) { return after_the_hang(SYS_fsync, file); }
int fdatasync(int file) { return after_the_hang(SYS_fdatasync, file); }
"""


def complaint_of(replica):
    return replica.call("GET", "/v1/health").json().get("message", "")


def expect_no_stall(federation, snapshots):
    """A sealer that hears of no confirmation would be passed over only after a fifth of the deadline."""

    def stalls():
        return sum(counted(each, "hedge_for_stall") for each in federation.replicas)

    before = stalls()
    for snapshot in snapshots:
        federation.must_publish(snapshot, federation.one_per_center(2))
    assert stalls() == before


def test_a_replica_whose_disk_hangs_stalls_no_snapshot(program, tmp_path):
    federation, hang = deploy(program, tmp_path), tmp_path / "hang"
    sick = federation.replicas[0]
    sick.command = ["env", f"LD_PRELOAD={build_shim(SYNCS_THAT_HANG, tmp_path)}", f"HANGS_WHILE={hang}", *sick.command]
    with federation.running():
        federation.must_publish(1)
        hang.touch()
        federation.must_publish(2, federation.one_per_center(2))
        wait_until(lambda: "seems to hang" in complaint_of(sick), "it knows")
        expect_no_stall(federation, range(3, 9))

        hang.unlink()
        wait_until(sick.is_healthy, "it has caught up")


@in_namespaces
def test_a_replica_that_has_long_been_full_says_so_and_steps_aside(program, tmp_path):
    federation = deploy(program, tmp_path)
    federation.keep_data_in_memory()
    full = federation.replicas[0]
    disk = mount_disk(Path(full.data_dir), "size=8m")
    with federation.running():
        for snapshot in range(1, 1500):
            federation.must_publish(snapshot, federation.one_per_center(2))
            fill(disk)
            if "no longer follows its siblings" in complaint_of(full):
                break
            # Otherwise it would by now wait for each confirmation in vain.
            assert snapshot % 50 or full.call("GET", "/v1/advisory").status == 200 or not full.is_healthy()
        assert "full" in full.call("GET", "/v1/advisory").json()["message"]
        expect_no_stall(federation, range(1500, 1506))

        (disk / "ballast").unlink()
        wait_until(full.is_healthy, "it has caught up")


@open_bug("hindmost-full-replica-gives-no-live-list")
@in_namespaces
def test_reads_go_on_when_full_replicas_stop_at_different_records(program, study, tmp_path):
    """Only the live list is expected to fail. A failure of `latest` fails the run."""
    federation, latest = Deployment(program, study, tmp_path), 100_000
    federation.keep_data_in_memory()
    center, neighbour = federation.centers["area-1"], federation.centers["area-2"][0]
    disks = [mount_disk(Path(each.data_dir), "size=8m") for each in center[:2]]
    with federation.running():
        federation.must_publish(latest)
        assert [each.get("/v1/solutions/latest")["solution"]["snapshot"] for each in center] == [latest] * 3
        # An ID below the latest is the quickest way to a record.
        for first in range(1, 2 * MOST_RECORDS, 20):
            for disk in disks[: 1 if first < 200 else 2]:
                fill(disk)
            at_once(range(first, first + 20), lambda each: neighbour.submit(each, now(), NO_READINGS, "&partial=true"))
            neighbour.outcome(first + 19)
            if position_at(center[0]) + 40 < position_at(center[1]) == position_at(neighbour):
                center[1].call("GET", "/v1/advisory")  # It pulls the refusals that the first will never hear of.
            if first > 2300 and all(has_stopped(each, neighbour) for each in center[:2]):
                break
        assert position_at(center[0]) < position_at(center[1]) < position_at(neighbour) - 100
        assert [each.get("/v1/solutions/latest")["solution"]["snapshot"] for each in center] == [latest] * 3
        statuses = [each.call("GET", "/v1/constraints").status for each in center]
        promised(statuses == [200] * 3, f"the live lists give {statuses}")
