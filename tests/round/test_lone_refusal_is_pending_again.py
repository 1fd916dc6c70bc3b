"""D4. Once a center has shown a snapshot as incomplete, none of its replicas calls it pending."""

import os
import time
from contextlib import contextmanager

from deployment import Deployment
from open_bugs import promised, within
from shims import build_shim
from tiny import Network

from harness.replica import wait_until

DEADLINE_S = 4
SLOW_DISK = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void* bytes, size_t count, off64_t offset) {
  if (access(getenv("SLOW_WHILE"), F_OK) == 0) {
    usleep(50000);
  }
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
"""


def state_at(replica):
    return replica.call("GET", "/v1/snapshots/1").json().get("state")


@contextmanager
def two_centers(program, tmp_path):
    study = Network().write(tmp_path / "study")
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        yield federation, *federation.centers.values()


def test_at_a_sibling_of_the_replica_that_refused(program, tmp_path):
    """The sibling hears of the snapshot a little later, so that its deadline is later too."""
    with two_centers(program, tmp_path) as (federation, center, away):
        federation.await_in_step("area-1")
        center[2].pause()
        federation.submit(1, away[:1])
        time.sleep(0.7)
        center[2].resume()
        wait_until(lambda: all(map(state_at, center)), "all have heard of it")
        federation.kill(*away)
        wait_until(lambda: "incomplete" in map(state_at, center), "one has refused")
        promised(not within(1, lambda: "pending" in map(state_at, center)), "a sibling calls it pending")


def test_after_a_crash_of_the_center_just_then(program, tmp_path):
    """Slow disks widen the moment between the answer and the write."""
    with two_centers(program, tmp_path) as (federation, center, away):
        slow = tmp_path / "slow"
        shimmed = os.environ | {"LD_PRELOAD": str(build_shim(SLOW_DISK, tmp_path)), "SLOW_WHILE": str(slow)}
        for replica in center:
            federation.kill(replica)
            federation.restart([replica], shimmed)
        federation.await_in_step("area-1")
        federation.submit(1, center[:1])
        federation.await_in_step("area-1")
        federation.kill(*away)
        slow.touch()
        assert within(30, lambda: "incomplete" in map(state_at, center))
        federation.kill(*center)

        federation.start(federation.replicas)
        assert within(30, center[0].is_healthy)
        promised(state_at(center[0]) != "pending", "it is pending again")
