"""A disk is also full when it has no inodes left. At a small center they run out before the bytes."""

import os
import time

from deployment import Deployment
from namespaces import in_namespaces, mount_disk
from open_bugs import promised

INODES = 200


def on_a_disk_with_few_inodes(program, study, folder):
    """Its first replica, with the settings beside the data, as `pack` has them."""
    federation = Deployment(program, study, folder, "--replicas", 1)
    disk = mount_disk(folder / "disk", f"size=1g,nr_inodes={INODES}")
    federation.replicas[0] = federation.pack("area-1", 0, disk / "machine")
    return federation, disk


@in_namespaces
def test_the_forecast_follows_the_inodes(program, study, tmp_path):
    federation, disk = on_a_disk_with_few_inodes(program, study, tmp_path)
    with federation.running():
        began_s, snapshot = time.monotonic(), 0
        while os.statvfs(disk).f_favail > INODES / 10:
            federation.must_publish(snapshot := snapshot + 1)
        taken_s, left_s = time.monotonic() - began_s, federation.replicas[0].metric("disk_left_seconds")
        promised(left_s < taken_s, f"90% of the inodes went in {taken_s:.0f} s; {left_s:.0f} s more are forecast")


@in_namespaces
def test_archive_makes_room_when_no_inode_is_left(program, study, tmp_path):
    federation, disk = on_a_disk_with_few_inodes(program, study, tmp_path)
    with federation.running():
        for snapshot in range(1, 6):
            federation.must_publish(snapshot)
    for number in range(os.statvfs(disk).f_favail):
        (disk / f"ballast-{number}").touch()

    result = program.run("archive", "--config", federation.replicas[0].settings, tmp_path / "archive", "--keep", 1)
    promised(result.returncode == 0 and os.statvfs(disk).f_favail > 0, result.stderr)
