"""A loss that a start with all replicas has accepted must not hold up later starts."""

from deployment import Deployment
from open_bugs import promised, within

from harness.replica import wait_until


def test_two_of_three_serve_after_a_power_cut_long_after_a_restore(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        first, _, third = center = federation.centers["area-1"]
        federation.must_publish(1)
        for replica in center:
            replica.get("/v1/solutions/1/area")
            backup = "backup", "--config", replica.settings, tmp_path / f"backup-{replica.replica}"
            wait_until(lambda backup=backup: program.run(*backup).returncode == 0, "the replica has a whole backup")
        federation.must_publish(2)

        federation.wipe(*center)
        for replica in center:
            program.succeed("restore", "--config", replica.settings, tmp_path / f"backup-{replica.replica}")
        federation.restart(center)
        for snapshot in (3, 4, 5):
            federation.must_publish(snapshot, federation.one_per_center(snapshot))
        wait_until(lambda: not any(each.get("/v1/status")["excused"] for each in center), "all are in step")

        federation.kill(*center)
        federation.start([first, third])
        promised(within(20, lambda: first.is_healthy() and third.is_healthy()), first.call("GET", "/v1/health"))
