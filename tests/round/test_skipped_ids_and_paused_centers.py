"""A burst in which feeds skip IDs, while paused centers keep a snapshot in hand."""

import time

from deployment import Deployment, synth
from open_bugs import promised, within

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
