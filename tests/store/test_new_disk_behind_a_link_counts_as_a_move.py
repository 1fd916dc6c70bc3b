"""A new data disk is no move, however it is attached. So its replica starts while a sibling is down."""

from pathlib import Path

from deployment import Deployment
from open_bugs import promised, within


def test_a_link_to_a_new_disk_needs_no_absent_sibling(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    replica, sibling, dead = federation.centers["area-1"]
    link = Path(replica.data_dir)

    def attach(disk):
        disk.mkdir()
        link.parent.mkdir(exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(disk)

    attach(tmp_path / "old-disk")
    with federation.running():
        federation.must_publish(1)
        federation.await_in_step("area-1")
        federation.kill(replica, dead)
        attach(tmp_path / "new-disk")
        federation.start([replica])
        promised(within(30, replica.is_healthy), "it waits for the absent sibling")
        federation.must_publish(2, [sibling, *federation.one_per_center()[1:]])
