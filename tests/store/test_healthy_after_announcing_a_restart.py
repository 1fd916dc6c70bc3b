"""A replica that has found its folder emptied does not pass for one of its center's copies."""

import os
import re
from pathlib import Path

from deployment import Deployment
from open_bugs import promised
from shims import build_shim
from tiny import Network

from harness.replica import wait_until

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
