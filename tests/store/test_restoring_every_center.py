"""Every center loses its disks, and each restores its own backup in its own time."""

from deployment import Deployment
from open_bugs import promised, within


def test_the_center_with_the_newest_backup_may_start_last(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--replicas", 1)
    for replica in federation.replicas:
        replica.set("grace_s", 0.1)
    with federation.running():
        for snapshot, replica in enumerate(federation.replicas, 1):
            federation.must_publish(snapshot)
            program.succeed("backup", "--config", replica.settings, tmp_path / replica.center)
        federation.wipe(*federation.replicas)
        for replica in federation.replicas:
            program.succeed("restore", "--config", replica.settings, tmp_path / replica.center)

        *early, late = federation.replicas
        federation.start(early)
        within(20, lambda: all(each.is_healthy() for each in early))  # To wait for the last center is right too.
        federation.start([late])

        promised(federation.is_healthy_within(10), "the center with the newest backup cannot serve from it")
        assert late.get("/v1/solutions/1/area")["buses"]
