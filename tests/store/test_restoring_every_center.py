"""Every center loses its disks, and each restores its own backup in its own time."""

from deployment import Deployment
from open_bugs import promised, within

from harness.replica import wait_until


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


def test_recover_lets_restored_centers_go_on_without_the_last(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--replicas", 1)
    for replica in federation.replicas:
        replica.set("grace_s", 0.1)
    with federation.running():
        *present, _ = federation.replicas
        federation.must_publish(1)
        for replica in present:
            program.succeed("backup", "--config", replica.settings, tmp_path / replica.center)
        federation.wipe(*federation.replicas)
        for replica in present:
            program.succeed("restore", "--config", replica.settings, tmp_path / replica.center)
        federation.start(present)
        assert not within(4, lambda: any(each.is_healthy() for each in present))

        for replica in present:
            wait_until(lambda at=replica: program.run("recover", at.folder).returncode == 0, "it answers")
        for replica in present:
            program.run("recover", replica.folder, "--accept-loss")
        promised(within(60, lambda: all(each.is_healthy() for each in present)), "they still wait")
        assert all(each.get("/v1/solutions/1/area")["buses"] for each in present)
