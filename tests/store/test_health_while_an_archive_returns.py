"""A center restores old backups, and one replica's archive brings a later solution back.

A long history takes the siblings a while to copy. Full folders of blobs make that while last here.
"""

from pathlib import Path

import pytest
from deployment import Deployment
from namespaces import fill_disks, in_namespaces, mount_disk
from open_bugs import promised, within
from test_replaced_archives import archive, give_up_archive, holds, sync
from tiny import Network

from harness.replica import wait_until


@pytest.mark.parametrize("siblings", ["have copied", "cannot copy yet"])
@in_namespaces
def test_a_healthy_center_can_spare_the_machine_with_the_archive(program, tmp_path, siblings):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    center = first, *others = federation.centers["area-1"]
    with federation.running():
        program.succeed("backup", "--config", first.settings, tmp_path / "backup")
        for snapshot in (1, 2):
            federation.must_publish(snapshot)
        wait_until(lambda: holds(program, first, 1) and holds(program, first, 2), "it holds both")
        sync(first)
        archive(program, first, tmp_path)
        federation.wipe(*center)
        away = (tmp_path / "archive-0").rename(tmp_path / "unmounted")
        disks = [mount_disk(Path(each.data_dir) / "blobs", "size=4m") for each in others]
        program.succeed("restore", "--config", first.settings, tmp_path / "backup")
        federation.restart(center)
        wait_until(lambda: all(each.metric("lost_solutions") == 2 for each in center), "both count as lost")

        full = disks if siblings == "cannot copy yet" else []
        fill_disks(full)
        away.rename(tmp_path / "archive-0")
        wait_until(lambda: first.metric("lost_solutions") == 1, "the archive has brought the first back")

        def is_copied():
            return any(holds(program, each, 1) for each in others)

        if not full:
            wait_until(is_copied, "a sibling has it")
        is_safe = within(10, lambda: is_copied() or not all(each.is_healthy() for each in others))
        promised(is_safe, "they are healthy, though one machine has the only copy")
        assert is_copied() or not first.is_healthy()

        for disk in full:
            (disk / "ballast").unlink()
        wait_until(lambda: all(each.is_healthy() for each in center), "nobody waits for the second, which is lost")
        federation.wipe(first)
        give_up_archive(first)
        assert others[0].get("/v1/solutions/1/area")["buses"]
