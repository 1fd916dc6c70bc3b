"""A center is restored and serves under the last release. Later all replicas stop, and start with this program."""

import pytest
from deployment import Deployment
from upgrading import choose, from_last_release

from harness.replica import wait_until


@pytest.mark.parametrize("restorer", ["the last release", "this program"])
def test_one_dead_machine_does_not_hold_the_start_up(study, tmp_path, restorer):
    upgrade = from_last_release(tmp_path / "installed")
    released, program = upgrade.old, upgrade.new
    federation = Deployment(released, study, tmp_path)
    center, (*alive, _) = federation.centers["area-1"], federation.replicas
    tool = program if restorer == "this program" else released
    for replica in federation.replicas:
        replica.set("grace_s", 1)
    with federation.running():
        federation.must_publish(1)
        for replica in center:
            tool.succeed("backup", "--config", replica.settings, tmp_path / f"backup-{replica.replica}")
        federation.wipe(*center)
        for replica in center:
            tool.succeed("restore", "--config", replica.settings, tmp_path / f"backup-{replica.replica}")
        federation.restart(center)
        federation.must_publish(2)
        for replica in center:
            assert replica.outcome(2)["state"] == "published"
            wait_until(lambda at=replica: at.call("GET", "/v1/health?synced=true").status == 200, "that is on its disk")
        for name in federation.centers:
            federation.await_in_step(name)

        federation.down()
        for replica in alive:
            choose(replica, program)
        federation.start(alive)
        wait_until(center[0].is_healthy, "it no longer takes its disk for one that has just been restored")
