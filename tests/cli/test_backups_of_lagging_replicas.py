"""A backup ends, and is whole, though its replica never has all at one moment."""

import os
import signal
import sqlite3
import subprocess
import time
from contextlib import closing
from itertools import count
from pathlib import Path

from deployment import Deployment
from namespaces import in_namespaces
from shims import build_shim
from tiny import Network
from wide_area import WideArea

from harness.replica import PATIENCE_S, wait_until

STOPS_BEFORE_EACH_COPY_OF_THE_ROWS = """
#include <signal.h>
#include <string.h>
#include <unistd.h>

int remove(const char* path) {
  if (strstr(path, "/rows.db")) {
    raise(SIGSTOP);
  }
  return unlink(path) == 0 ? 0 : rmdir(path);
}
"""


def outcomes_on_the_disk(replica):
    with closing(sqlite3.connect(f"file:{Path(replica.data_dir) / 'rows.db'}?mode=ro", uri=True)) as rows:
        return sum(key.startswith(b"ledger/outcome") for (key,) in rows.execute("SELECT key FROM rows"))


def stops(process):
    return os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED


@in_namespaces
def test_its_records_lag_behind_its_ledger_whenever_the_rows_are_copied(program, tmp_path):
    shimmed = os.environ | {"LD_PRELOAD": str(build_shim(STOPS_BEFORE_EACH_COPY_OF_THE_ROWS, tmp_path))}
    with WideArea(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        center = *siblings, lagging = federation.centers["area-1"]
        saved, snapshots = tmp_path / "saved", count(1)
        federation.must_publish(next(snapshots))
        command = [program.path, "backup", "--config", lagging.settings, saved]
        with subprocess.Popen(command, env=shimmed, stderr=subprocess.PIPE, text=True) as backup:
            try:
                while stops(backup):
                    federation.part([lagging], siblings)
                    federation.must_publish(last := next(snapshots))
                    wait_until(lambda: outcomes_on_the_disk(lagging) == last, "its ledger has the solution")
                    (draft,) = tmp_path.glob("saved.*")
                    (draft / "format").unlink(missing_ok=True)
                    backup.send_signal(signal.SIGCONT)
                    wait_until((draft / "format").exists, "the rows are copied")
                    federation.part([], [])
                assert backup.wait() == 0, backup.stderr.read()
            finally:
                backup.kill()

        program.succeed("verify", "--config", lagging.settings, "--data", saved)
        area = lagging.get(f"/v1/solutions/{last}/area")["buses"]
        federation.wipe(*center)
        assert "NOT WHOLE" not in program.run("restore", "--config", lagging.settings, saved).stderr
        federation.restart(center)
        federation.wipe(lagging)
        federation.restart([lagging])
        assert [each.get(f"/v1/solutions/{last}/area")["buses"] for each in center] == [area] * 3


def test_its_files_keep_arriving_for_longer_than_a_backup_waits_for_one(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        replica, arrivals, known = federation.replicas[0], [], set()
        for snapshot in range(1, 15):
            federation.must_publish(snapshot)
            arrivals.append(set(replica.blobs()) - known)
            known |= arrivals[-1]
    for blob in known:
        blob.rename(tmp_path / blob.name)
    command = [program.path, "backup", "--config", replica.settings, tmp_path / "saved"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup:
        for blobs in arrivals:
            time.sleep(1)
            for blob in blobs:
                (tmp_path / blob.name).rename(blob)
        assert backup.wait(PATIENCE_S) == 0, backup.stderr.read()
    program.succeed("verify", "--config", replica.settings, "--data", tmp_path / "saved")
