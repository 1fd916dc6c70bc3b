"""Detail has expired in two archives, and is still served. One archive's files of it are damaged."""

import pytest
from deployment import Deployment
from open_bugs import promised
from studying import counted
from test_replaced_archives import archive, holds, sync

from harness.replica import wait_until


@pytest.mark.parametrize("files", ["sound", "damaged"])
def test_a_backup_has_the_expired_detail_or_fails(program, study, tmp_path, files):
    with Deployment(program, study, tmp_path).running() as federation:
        center = first, second, third = federation.centers["area-1"]

        def has_states(replica, *options):
            return "The states after" in program.run("verify", "--config", replica.settings, 1, *options).stdout

        for snapshot in (1, 2):
            federation.publish(snapshot, federation.snapshot_files(snapshot))
        wait_until(lambda: all(has_states(each) and holds(program, each, 2) for each in center), "all hold both")
        for replica in (first, second):
            sync(replica)
            archive(program, replica, tmp_path)
        for replica in center:
            replica.settings.write_text(f"{replica.settings.read_text()}[retention]\ndetail_hours = 0.0001\n")
        federation.kill(*center)
        federation.restart(center)

        def expired():
            kept = {path.name for path in third.blobs()}
            return [path for path in tmp_path.glob("archive-0/blobs/*/*") if path.name not in kept]

        wait_until(lambda: expired() and all(counted(each, "blob_spared") for each in center[:2]), "it has expired")
        for path in expired() if files == "damaged" else []:
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 0xFF
            path.write_bytes(content)

        backup = program.run("backup", "--config", first.settings, tmp_path / "backup")
        assert backup.returncode == 0 or files == "damaged"
        promised(backup.returncode or has_states(first, "--data", tmp_path / "backup"), "a whole backup lacks it")
        if files == "sound":
            for path in expired():
                (tmp_path / "backup" / path.relative_to(tmp_path / "archive-0")).unlink()
            assert program.run("verify", "--config", first.settings, "--data", tmp_path / "backup").returncode == 1
