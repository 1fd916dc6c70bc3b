"""A replica that has been told to stop ends, also if its database fails meanwhile."""

import os

from deployment import Deployment
from open_bugs import promised, within
from shims import build_shim

SIGNALS_AND_FAILS_TO_READ_A_PAGE = """
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void* bytes, size_t count, off_t offset) {
  static _Thread_local int failing;
  if (count == 4096 && (failing || unlink(getenv("TRIGGER")) == 0)) {
    if (!failing++) {
      raise(SIGTERM);
    }
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, file, bytes, count, offset);
}
"""


def test_a_read_that_fails_after_sigterm_starts_no_new_run(program, study, tmp_path):
    shim, trigger = build_shim(SIGNALS_AND_FAILS_TO_READ_A_PAGE, tmp_path), tmp_path / "trigger"
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.kill(replica)
        federation.restart([replica], os.environ | {"LD_PRELOAD": str(shim), "TRIGGER": str(trigger)})
        trigger.touch()
        for snapshot in range(1, 200):
            federation.must_publish(snapshot, federation.one_per_center(1))
            if not trigger.exists():
                break
        assert within(30, lambda: "cannot be read" in federation.log(replica))
        promised(within(20, lambda: not replica.is_running()), "it runs on")
