"""Every center restores one replica, and restored replicas are slower than their empty siblings."""

import pytest
from deployment import Deployment
from open_bugs import promised, within

from harness.replica import wait_until


@pytest.fixture
def restored(program, study, tmp_path):
    """Nothing runs. The last center has the newest backup."""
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
        yield federation


def awaited_by(replica):
    try:
        return set(replica.call("GET", "/v1/health").json().get("awaiting", []))
    except OSError:
        return set()


def test_the_centers_wait_for_the_replica_that_has_the_newest_backup(restored):
    newest, empty, _ = restored.centers["area-3"]
    restored.start(first := [restored.replicas[0], newest, empty])
    rest = [each for each in restored.replicas if each not in first]
    wait_until(lambda: awaited_by(empty) & {"area-1/0", "area-2/0"} == {"area-2/0"}, "the first have met")
    assert not within(3, empty.is_healthy)
    newest.pause()
    wait_until(newest.is_paused, "it is paused")
    restored.start(rest)
    went_on = within(20, restored.replicas[0].is_healthy)
    newest.resume()
    promised(not went_on, "they have begun another history without the newest backup")
    assert restored.is_healthy_within(60)


def test_the_centers_wait_in_whatever_order_their_replicas_restart(restored):
    early = restored.replicas[:6]
    for _ in range(4):
        restored.kill(*early)
        restored.start([each for each in early if each.replica > 0])
        assert not within(2, lambda: any(each.is_healthy() for each in early))
        restored.start([each for each in early if each.replica == 0])
        went_on = within(5, lambda: any(each.is_healthy() for each in early))
        promised(not went_on, "they have begun another history without the newest backup")
