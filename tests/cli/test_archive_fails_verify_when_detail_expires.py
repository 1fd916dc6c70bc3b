"""An archive's rows know of the detail that expired while `archive` ran."""

import os
import signal
import subprocess

from deployment import Deployment
from open_bugs import promised
from shims import build_shim

from harness.replica import wait_until

STOPS_ONCE_IT_HAS_COPIED_THE_ROWS = """
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>

int rename(const char* from, const char* to) {
  static int calls;
  if (calls++ == 0) {
    raise(SIGSTOP);
  }
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def test_verify_passes_it(program, study, tmp_path):
    shimmed = os.environ | {"LD_PRELOAD": str(build_shim(STOPS_ONCE_IT_HAS_COPIED_THE_ROWS, tmp_path))}
    with Deployment(program, study, tmp_path, "--replicas", 1).running() as federation:
        replica, archive = federation.replicas[0], tmp_path / "archive"
        federation.must_publish(1)
        federation.must_publish(2)
        federation.kill(replica)
        federation.restart([replica])  # It then has the decisions on its disk, where `archive` looks.
        command = [program.path, "archive", "--config", replica.settings, archive, "--keep", "1"]
        with subprocess.Popen(command, env=shimmed) as held:
            try:
                assert os.waitid(os.P_PID, held.pid, os.WSTOPPED | os.WEXITED).si_code == os.CLD_STOPPED
                before = len(replica.blobs())
                federation.kill(replica)
                replica.settings.write_text(f"{replica.settings.read_text()}[retention]\ndetail_hours = 0.0001\n")
                federation.restart([replica])
                wait_until(lambda: len(replica.blobs()) < before, "the detail has expired")
            finally:
                held.send_signal(signal.SIGCONT)
        assert held.returncode == 0
        result = program.run("verify", "--config", replica.settings, "--data", archive)
        promised(result.returncode == 0, result.stderr)
        assert "NOT CHECKED" in result.stdout
