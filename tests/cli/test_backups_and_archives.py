"""`backup`, `restore`, `archive` and `verify` beside running replicas."""

import os
import shutil
import signal
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import count
from pathlib import Path

import pytest
from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from lone_center import alone
from namespaces import in_namespaces
from open_bugs import within
from shims import build_shim
from tiny import Network
from wide_area import WideArea

from harness.replica import PATIENCE_S, wait_until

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
    """An archive's rows know of the detail that expired while `archive` ran."""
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
        assert result.returncode == 0, result.stderr
        assert "NOT CHECKED" in result.stdout


def names(folder):
    return {path.name for path in Path(folder).glob("blobs/*/*")}


def mount_of(federation, replica):
    return federation.folder.with_name(f"archive-{replica.replica}")


# A sibling's archive that is mounted in the place of a replica's own is not a further copy.


@pytest.fixture
def federation(program, study, tmp_path):
    """The first solution of area-1 is in its three archives alone."""
    with Deployment(program, study, tmp_path).running() as started:
        started.must_publish(1)
        started.must_publish(2)
        center = started.centers["area-1"]
        wait_until(lambda: len({frozenset(names(each.data_dir)) for each in center}) == 1, "all have every blob")
        for replica in center:
            started.kill(replica)
            started.restart([replica])  # It then has the decisions on its disk, where `archive` looks.
            moved = program.succeed("archive", "--config", replica.settings, mount_of(started, replica), "--keep", 1)
            assert "Moved 1 snapshots" in moved
        yield started


def mount_in_its_place(federation, replica, folder):
    mount = mount_of(federation, replica)
    mount.rename(mount.with_suffix(".unmounted"))
    mount.symlink_to(folder)


@pytest.mark.parametrize("restored", [False, True])
def test_machines_that_are_lost_one_at_a_time_lose_no_solution(program, federation, tmp_path, restored):
    *replaced, last = federation.centers["area-1"]
    area = last.get("/v1/solutions/1/area")["buses"]
    archived = names(mount_of(federation, last))
    for replica in replaced:
        backup = tmp_path / f"backup-{replica.replica}"
        program.succeed("backup", "--config", replica.settings, backup)
        federation.wipe(replica)
        mount_in_its_place(federation, replica, mount_of(federation, last))
        if restored:
            program.succeed("restore", "--config", replica.settings, backup)
        federation.restart([replica])
        assert within(30, lambda own=replica.data_dir: names(own) >= archived), "it has no copy of its own"
    federation.wipe(last)
    shutil.rmtree(mount_of(federation, last))
    assert replaced[0].get("/v1/solutions/1/area")["buses"] == area


def test_archives_that_change_places_are_reported_and_still_read(federation):
    center = federation.centers["area-1"]
    for replica, next_one in zip(center, [*center[1:], center[0]], strict=True):
        mount_in_its_place(federation, replica, mount_of(federation, next_one).with_suffix(".unmounted"))

    def is_reported(replica):
        alert = b"\ntieline_archive_out_of_reach 1" in replica.succeed("GET", "/metrics").body
        return alert and "event=foreign_archive" in federation.log(replica)

    assert within(30, lambda: all(map(is_reported, center))), "nothing tells of it"
    assert all(replica.get("/v1/solutions/1/area")["buses"] for replica in center)


@in_namespaces
def test_a_replica_that_the_writer_cannot_reach_is_backed_up_with_the_model(program, tmp_path):
    """A backup has all that its center confirmed before it began."""
    with WideArea(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        writer, excused, _ = federation.centers["area-2"]
        federation.part([writer], [excused])
        for load in range(101, 106):
            version = writer.load_model(writer.model().replace("\t1\t100\t", f"\t1\t{load}\t"))
            backup = tmp_path / f"backup-{load}"
            program.succeed("backup", "--config", excused.settings, backup)
            assert any(backup.glob(f"blobs/*/{version}*")), f"{backup.name} lacks model {version}"


# Only the folder's lock shows that a replica has stopped. One that gives no answer may have missed anything.


def test_a_paused_replica_is_not_backed_up(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        replica.pause()
        try:
            result = program.run("backup", "--config", replica.settings, tmp_path / "backup")
        finally:
            replica.resume()
        assert result.returncode == 1 and "may lack what its center has saved" in result.stderr, result


@in_namespaces
def test_a_replica_that_listens_at_all_addresses_is_asked_for_its_health(program, study, tmp_path):
    federation = WideArea(program, study, tmp_path)
    replica = federation.replicas[0]
    replica.set("http", f"0.0.0.0:{replica.url.rpartition(':')[2]}")
    with federation.running():
        result = program.run("backup", "--config", replica.settings, tmp_path / "backup")
        assert (result.returncode, result.stderr) == (0, ""), result


def test_restore_and_health_name_the_revision_and_the_backup_has_the_charter(program, study, tmp_path):
    """A federation can come back from backups that are older than its charter, and is told how."""
    with Deployment(program, study, tmp_path).running() as federation:
        federation.must_publish(1)
        backed_up, draft = federation.one_per_center(), tmp_path / "next.toml"
        for replica in backed_up:
            program.succeed("backup", "--config", replica.settings, tmp_path / replica.center)
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, federation.replicas)

        federation.wipe(*federation.replicas)
        for replica in backed_up:
            kept = tmp_path / replica.center / "federation.toml"
            restored = program.run("restore", "--config", replica.settings, kept.parent)
            assert restored.returncode == 0 and "revision 0" in restored.stderr and str(kept) in restored.stderr
        federation.start(federation.replicas)
        assert within(20, lambda: "event=started" in federation.log(replica).rpartition("event=ready")[2])
        assert "revision 1" in replica.call("GET", "/v1/health").json()["message"]

        federation.kill(*federation.replicas)
        shutil.copy(kept, federation.charter)
        federation.restart(federation.replicas)
        assert replica.get("/v1/solutions/latest")["solution"]["snapshot"] == 1
        federation.must_publish(2)


@pytest.mark.parametrize("interruption", [signal.SIGINT, signal.SIGTERM])
def test_nothing_is_left_beside_the_destination(program, study, tmp_path, interruption):
    """A backup that is interrupted removes what it has copied."""
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.must_publish(1)
    for blob in replica.blobs():  # The backup then waits some seconds for them.
        blob.unlink()
    backups = tmp_path / "backups"
    command = [program.path, "backup", "--config", replica.settings, backups / "tonight"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup:
        wait_until(lambda: list(backups.glob("*/rows.db")), "the copy has begun")
        backup.send_signal(interruption)
        assert "interrupted" in backup.communicate(timeout=PATIENCE_S)[1] and backup.returncode == 1
    assert not list(backups.iterdir())


ROUND_TRIP_S = 0.1
CALLERS = 16


@contextmanager
def monitored(replica):
    """Several calls begin in every round trip to a sibling, whether or not the earlier ones are answered."""
    ended = threading.Event()

    def call(turn):
        time.sleep(turn * 2 * ROUND_TRIP_S / CALLERS)
        while not ended.is_set():
            connection = replica.connect()
            connection.request("GET", "/v1/health?synced=true")
            time.sleep(2 * ROUND_TRIP_S)
            connection.close()

    with ThreadPoolExecutor(CALLERS) as callers:
        calls = callers.map(call, range(CALLERS))
        try:
            yield
        finally:
            ended.set()
        list(calls)


@in_namespaces
def test_a_replica_with_far_siblings_is_backed_up_beside_a_monitor(program, tmp_path):
    """A healthy replica is backed up, however often others ask it for `synced=true`."""
    deployment = WideArea(program, Network().write(tmp_path / "study"), tmp_path)
    deployment.set_apart(ROUND_TRIP_S, siblings_too=True)
    with deployment.running() as federation, monitored(replica := federation.replicas[0]):
        result = program.run("backup", "--config", replica.settings, tmp_path / "backup")
        assert result.returncode == 0, result.stderr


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
    """Two runs of `archive` that start together get no further than they would one after the other."""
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
        assert overtaken.returncode == BAD_INPUT, f"it ended with {overtaken.returncode}"
        assert [link.readlink() for link in center[0].folder.glob("*.archive")] == [tmp_path / "archive"]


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
def test_a_backup_ends_though_the_records_lag_whenever_the_rows_are_copied(program, tmp_path):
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


def test_a_backup_ends_though_files_keep_arriving_for_longer_than_it_waits(program, tmp_path):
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


def test_an_archive_made_with_a_copy_of_the_settings_is_served_and_verifies(program, tmp_path):
    with alone(program, tmp_path).running() as federation:
        replica, archive = federation.replicas[0], tmp_path / "archive"
        for snapshot in (1, 2, 3):
            federation.must_publish(snapshot)
        copy = shutil.copy(replica.settings, replica.folder / "nightly.toml")
        program.succeed("archive", "--config", copy, archive, "--keep", 1)
        federation.kill(replica)
        federation.restart([replica])
        assert replica.get("/v1/solutions/1/area")
        assert "solution 2 has the digest" in program.succeed("verify", "--config", copy, "--data", archive)


def test_a_backup_from_before_the_first_solution_verifies(program, tmp_path):
    with alone(program, tmp_path).running() as federation:
        replica, backup = federation.replicas[0], tmp_path / "backup"
        program.succeed("backup", "--config", replica.settings, backup)
    verify = "verify", "--config", replica.settings, "--data", backup
    assert "The backup has the records and blobs" in program.succeed(*verify)
    for blob in backup.glob("blobs/*/*"):
        blob.unlink()
    assert program.run(*verify).returncode == 1


@in_namespaces
def test_a_stopped_folder_is_backed_up_from_a_read_only_mount(program, tmp_path):
    with alone(program, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.must_publish(1)
        program.succeed("down", federation.folder)
    assert not Path(replica.data_dir, "rows.db-wal").exists()
    subprocess.run(["mount", "--bind", "-o", "ro", federation.folder, federation.folder], check=True)
    assert "1 solutions" in program.succeed("backup", "--config", replica.settings, tmp_path / "backup")
    program.succeed("verify", "--config", replica.settings)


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
        assert "no such solution" not in told, told
