"""An archive's disk is full, or the history is larger than the data disk."""

import os
import shutil
from pathlib import Path

from namespaces import in_namespaces, mount_disk
from studying import HEADER
from test_files_on_one_disk import deploy
from test_replaced_archives import archive, give_up_archive, holds, sync

from harness.federation import now
from harness.replica import wait_until

LAST = 12


def publish_history(federation):
    """No two solutions share their files."""
    for snapshot in range(1, LAST + 1):
        measured_at = now()
        for replica, rows in zip(federation.replicas, ["", f"bus,2,pd,{50 + snapshot}\n"], strict=True):
            replica.submit(snapshot, measured_at, f"{HEADER}{rows}end,,,\n".encode(), "&partial=true")
        assert federation.replicas[0].outcome(snapshot)["state"] == "published"
    sync(federation.replicas[0])


@in_namespaces
def test_a_full_archive_gets_no_file_that_fails_later_backups(program, tmp_path):
    with deploy(program, tmp_path, "--replicas", 1).running() as federation:
        replica, disk = federation.replicas[0], mount_disk(tmp_path / "disk", "size=8m")
        publish_history(federation)
        words = ["archive", "--config", replica.settings, disk / "archive", "--keep"]
        program.succeed(*words, LAST)
        # Room for new rows, but not for all files: the old rows stay in use, and so keep theirs.
        os.link(disk / "archive/rows.db", disk / "rows")
        (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - (disk / "rows").stat().st_size - 60_000))
        failed = program.run(*words, 1)
        assert (failed.returncode, "No space left" in failed.stderr, "rows.db" in failed.stderr) == (1, True, False)

        (disk / "ballast").unlink()
        replica.settings.write_text(f"{replica.settings.read_text()}[retention]\nsolution_hours = 0.0001\n")
        federation.kill(replica)
        federation.restart([replica])
        wait_until(lambda: replica.call("GET", f"/v1/solutions/{LAST - 1}").status == 410, "they are erased")
        sync(replica)
        program.succeed("backup", "--config", replica.settings, tmp_path / "backup")


def test_a_restore_puts_archived_solutions_into_a_new_archive(program, tmp_path):
    with deploy(program, tmp_path, "--replicas", 1).running() as federation:
        replica, backup = federation.replicas[0], tmp_path / "backup"
        publish_history(federation)
        program.succeed("archive", "--config", replica.settings, tmp_path / "old", "--keep", 3)
        before = {path.name for path in replica.blobs()}
        program.succeed("backup", "--config", replica.settings, backup)
        backed_up = set(backup.glob("blobs/*/*"))
        federation.wipe(replica)
        give_up_archive(replica)

        Path(replica.data_dir).mkdir()
        archive(program, replica, tmp_path)
        program.succeed("restore", "--config", replica.settings, backup)
        assert {path.name for path in replica.blobs()} <= before
        assert set(backup.glob("blobs/*/*")) == backed_up
        federation.restart([replica])
        assert all(holds(program, replica, snapshot) for snapshot in range(1, LAST + 1))
        assert replica.get("/v1/solutions/1/area")["buses"]

        archive(program, replica, tmp_path)
        program.succeed("backup", "--config", replica.settings, tmp_path / "next")
        assert len(list(tmp_path.glob("next/blobs/*/*"))) == len(backed_up)


def test_a_replica_with_an_archive_and_no_data_is_not_archived(program, tmp_path):
    """Its data disk may not be mounted."""
    with deploy(program, tmp_path, "--replicas", 1).running() as federation:
        replica = federation.replicas[0]
        federation.must_publish(1)
        archive(program, replica, tmp_path)
        federation.wipe(replica)
        assert program.run("archive", "--config", replica.settings, tmp_path / "archive-0").returncode != 0
