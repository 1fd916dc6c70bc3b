"""A burst in which feeds skip IDs, and a paused center that returns before a dead one."""

import time

from deployment import Deployment, synth
from open_bugs import open_bug, promised, within

from harness.replica import wait_until


def state(replica, snapshot):
    return replica.call("GET", f"/v1/snapshots/{snapshot}").json()


def pause_once_it_has_announced(replica):
    time.sleep(0.5)
    replica.pause()
    wait_until(replica.is_paused, "it is paused")


def test_a_complete_snapshot_starts_though_higher_ones_have_gaps(program, tmp_path):
    study = synth(program, tmp_path, "--areas 17 --buses 340 --ties 51 --contingencies 17")
    with Deployment(program, study, tmp_path, "--deadline", 20, "--replicas", 1).running() as federation:
        first, second, odd, even, *rest = federation.replicas
        # One of two centers is always paused, which keeps snapshot 1 in hand.
        federation.submit(1, [first])
        pause_once_it_has_announced(first)
        federation.submit(1, [second, odd, even, *rest])
        time.sleep(0.5)
        for snapshot in range(2, 21):
            skipping = [odd, even] if snapshot == 2 else [odd if snapshot % 2 else even]
            federation.submit(snapshot, [second, *skipping, *rest])
        pause_once_it_has_announced(second)
        first.resume()
        time.sleep(0.5)
        for snapshot in range(2, 21):
            federation.submit(snapshot, [first])
        second.resume()
        promised(within(8, lambda: state(odd, 2).get("state") == "published"), "snapshot 2 is held back")


@open_bug("refusal-forgets-a-center-that-was-paused", is_race=True)
def test_a_paused_center_is_named_though_the_survivor_has_restarted(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 90 --ties 12 --contingencies 6")
    with Deployment(program, study, tmp_path, "--deadline", 4, "--replicas", 1).running() as federation:
        survivor, paused, dead = federation.replicas
        federation.submit(1, [paused])
        pause_once_it_has_announced(paused)
        federation.kill(dead)
        federation.submit(1, [survivor])
        assert survivor.outcome(1)["state"] == "incomplete"
        federation.kill(survivor)
        federation.start([survivor])
        time.sleep(1)
        paused.resume()
        time.sleep(1.5)
        federation.restart([dead])
        wait_until(survivor.is_healthy, "the survivor is back")
        wait_until(lambda: state(survivor, 1).get("overdue") is False, "the ledger has the refusal")
        missing = survivor.outcome(1)["missing_areas"]
        promised(missing == ["area-2", "area-3"], missing)
