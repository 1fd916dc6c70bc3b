"""Every center restores one replica, and those that wait for the last center are restarted."""

from deployment import Deployment
from open_bugs import promised, within

from harness.replica import wait_until


def position(replica):
    try:
        return replica.call("GET", "/v1/health").json()["position"]
    except OSError:
        return 0


def test_restarted_centers_still_wait_for_the_newest_backup(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    for replica in federation.replicas:
        replica.set("grace_s", 1)
    with federation.running():
        for snapshot, replica in enumerate(federation.one_per_center(), 1):
            federation.must_publish(snapshot)
            program.succeed("backup", "--config", replica.settings, tmp_path / replica.center)
        federation.wipe(*federation.replicas)
        for replica in federation.one_per_center():
            program.succeed("restore", "--config", replica.settings, tmp_path / replica.center)

        late = federation.centers["area-3"]
        federation.start(early := [each for each in federation.replicas if each not in late])
        wait_until(lambda: min(found := [position(each) for each in early]) == max(found) > 0, "all have a ledger")
        for patience_s in (2, 8, 20):
            federation.kill(*early)
            federation.start(early)
            went_on = within(patience_s, lambda: any(each.is_healthy() for each in early))
            promised(not went_on, "they have begun another history without the newest backup")
        federation.start(late)
        assert federation.is_healthy_within(60)
