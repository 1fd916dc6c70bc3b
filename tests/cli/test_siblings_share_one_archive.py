"""Two runs of `archive` that start together get no further than they would one after the other."""

import os
import signal
import subprocess

import pytest
from deployment import Deployment
from open_bugs import promised
from shims import build_shim

BAD_INPUT = 2
STOPS_BEFORE_ITS_FIRST_LOCK = """
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

int flock(int file, int operation) {
  static int calls;
  if (calls++ == 0) {
    raise(SIGSTOP);
  }
  return syscall(SYS_flock, file, operation);
}
"""


@pytest.mark.parametrize(("index", "folder"), [(1, "archive"), (0, "another")], ids=["a sibling", "another folder"])
def test_the_run_that_is_overtaken_is_refused(program, study, tmp_path, index, folder):
    shimmed = os.environ | {"LD_PRELOAD": str(build_shim(STOPS_BEFORE_ITS_FIRST_LOCK, tmp_path))}
    with Deployment(program, study, tmp_path).running() as federation:
        center = federation.centers["area-1"]
        command = [program.path, "archive", "--config", center[index].settings, tmp_path / folder]
        with subprocess.Popen(command, env=shimmed) as overtaken:
            try:
                assert os.waitid(os.P_PID, overtaken.pid, os.WSTOPPED | os.WEXITED).si_code == os.CLD_STOPPED
                program.succeed("archive", "--config", center[0].settings, tmp_path / "archive")
            finally:
                overtaken.send_signal(signal.SIGCONT)
        promised(overtaken.returncode == BAD_INPUT, f"it ended with {overtaken.returncode}")
        assert [link.readlink() for link in center[0].folder.glob("*.archive")] == [tmp_path / "archive"]
