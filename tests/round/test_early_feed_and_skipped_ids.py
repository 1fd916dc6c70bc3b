"""A burst in which feeds skip IDs, and one center's feed is ahead of the rest."""

import time

from deployment import Deployment, synth
from open_bugs import open_bug, promised, within
from test_skipped_ids_and_paused_centers import pause_once_it_has_announced, state

DEADLINE_S = 40


@open_bug("early-feed-holds-back-a-complete-snapshot", is_race=True)
def test_a_complete_snapshot_starts_though_one_center_announced_it_early(program, tmp_path):
    study = synth(program, tmp_path, "--areas 17 --buses 340 --ties 51 --contingencies 17")
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S, "--replicas", 1).running() as federation:
        early, first, second, odd, even, *rest = federation.replicas
        # The first solution may activate a protocol version, which announces everything anew.
        federation.submit(1, federation.replicas)
        assert odd.outcome(1)["state"] == "published"
        burst = range(3, 21)
        for snapshot in reversed(burst):  # The four highest are asked for, which would release them.
            federation.submit(snapshot, [early])
        time.sleep(DEADLINE_S / 10)
        # One of two centers is always paused, which keeps snapshot 2 in hand.
        federation.submit(2, [first])
        pause_once_it_has_announced(first)
        federation.submit(2, [early, second, odd, even, *rest])
        time.sleep(0.5)
        for snapshot in burst:
            skipping = [odd, even] if snapshot == 3 else [odd if snapshot % 2 else even]
            federation.submit(snapshot, [second, *skipping, *rest])
        pause_once_it_has_announced(second)
        first.resume()
        time.sleep(0.5)
        for snapshot in burst:
            federation.submit(snapshot, [first])
        second.resume()
        assert odd.outcome(2)["state"] == "published"
        promised(within(8, lambda: state(odd, 3).get("state") == "published"), "snapshot 3 is held back")
