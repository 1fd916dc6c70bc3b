"""A replica stops, starts or restarts itself at a bad moment."""

import os
import signal
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from amendments import approve, draft_command, write_cards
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
    """A replica that has been told to stop ends, also if its database fails meanwhile."""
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


# After a start the metrics give the ledger's state, and count no outcome of the past.


def test_a_restarted_replica_gives_the_latest_solution(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.must_publish(7)
        federation.must_publish(8)
        federation.kill(replica)
        federation.restart([replica])
        federation.kill(replica)  # It has now surely synced them.
        federation.restart([replica])
        promised(replica.metric("latest_published_snapshot") == 8, "the metric lacks the latest solution")


def test_an_emptied_replica_counts_no_old_outcome(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", 3).running() as federation:
        replica = federation.replicas[0]
        refused = federation.publish_first() + 1
        assert federation.decide(refused, [replica])["state"] == "incomplete"
        assert replica.metric("snapshots_incomplete_total") >= 1
        federation.wipe(replica)
        federation.restart([replica])
        counts = [replica.metric(f"snapshots_{state}_total") for state in ("published", "incomplete")]
        promised(counts == [0, 0], f"it counts {counts}, which raises the alert for a refusal again")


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
    """A replica that restarts itself closes every connection, also one that it accepts in its last moment."""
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


SIGNALS_AT_THE_RENAME = """
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

int rename(const char* from, const char* to) {
  if (strstr(to, "federation.toml") != NULL) {
    raise(SIGTERM);
  }
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def test_a_signal_that_comes_as_the_charter_is_saved_stops_the_replica(program, study, tmp_path):
    """A replica stops on SIGTERM, also while it saves a new charter."""
    library = build_shim(SIGNALS_AT_THE_RENAME, tmp_path)
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        replica, draft = federation.centers["area-1"][2], tmp_path / "next.toml"
        federation.kill(replica)
        federation.restart([replica], os.environ | {"LD_PRELOAD": str(library)})
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        assert within(30, lambda: "event=amended" in federation.log(replica))
        promised(within(20, lambda: not replica.is_running()), "it runs on")


def test_a_hangup_stops_a_replica_as_sigterm_does(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--replicas", 1).running() as federation:
        replica = federation.replicas[0]
        federation.kill(replica)
        with subprocess.Popen(["env", "--default-signal=HUP", *replica.command], stderr=subprocess.PIPE) as process:
            assert within(60, replica.is_healthy)
            process.send_signal(signal.SIGHUP)
            assert (b"event=stopping" in process.communicate()[1], process.returncode) == (True, 0)
