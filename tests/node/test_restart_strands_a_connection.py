"""A replica that restarts itself closes every connection, also one that it accepts in its last moment."""

import os
import socket
from pathlib import Path
from urllib.parse import urlsplit

from deployment import Deployment
from open_bugs import promised, within
from shims import build_shim

WAITS_BEFORE_A_NEW_PROGRAM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int execve(const char* path, char* const words[], char* const variables[]) {
  if (access(getenv("HOLD"), F_OK) == 0) {
    write(STDERR_FILENO, "held\\n", 5);
  }
  while (access(getenv("HOLD"), F_OK) == 0) {
    usleep(10000);
  }
  return syscall(SYS_execve, path, words, variables);
}
"""


def test_a_client_that_came_just_before_the_new_run_is_not_left_waiting(program, study, tmp_path):
    shim, hold = build_shim(WAITS_BEFORE_A_NEW_PROGRAM, tmp_path), tmp_path / "hold"
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.kill(replica)
        federation.restart([replica], os.environ | {"LD_PRELOAD": str(shim), "HOLD": str(hold)})
        hold.touch()
        Path(replica.data_dir, "lock").unlink()
        assert within(30, lambda: "held\n" in federation.log(replica))
        with socket.create_connection((urlsplit(replica.url).hostname, urlsplit(replica.url).port), 20) as client:
            client.sendall(b"GET /v1/openapi.json HTTP/1.1\r\nHost: replica\r\n\r\n")
            assert client.recv(1)
            hold.unlink()
            try:
                while client.recv(1 << 16):
                    pass
            except TimeoutError:
                promised(False, "the connection stays open, and nobody reads it")
