"""`verify` beside a replica that knows more than its disk has yet."""

import os

from deployment import Deployment
from open_bugs import promised
from shims import build_shim
from tiny import Network

SLOW_SYNCS = """
#include <sys/syscall.h>
#include <unistd.h>
static void wait_if_slow(void) { if (access("SWITCH", F_OK) == 0) usleep(700000); }
int fsync(int file) { wait_if_slow(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { wait_if_slow(); return syscall(SYS_fdatasync, file); }
"""


def test_a_solution_that_the_replica_has_shown_is_not_denied(program, tmp_path):
    switch = tmp_path / "slow"
    shim = build_shim(SLOW_SYNCS.replace("SWITCH", str(switch)), tmp_path)
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        slow = federation.replicas[0]
        federation.kill(slow)
        federation.restart([slow], os.environ | {"LD_PRELOAD": str(shim)})
        switch.touch()
        federation.must_publish(1)

        told = program.run("verify", "--config", slow.settings, 1).stderr
        promised("no such solution" not in told, told)
