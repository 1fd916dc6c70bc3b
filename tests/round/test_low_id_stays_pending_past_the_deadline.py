"""With every center there, no outcome comes over 4 s after the deadline."""

from deployment import Deployment, synth
from open_bugs import promised

DEADLINE_S, LATEST = 3, 20_000


def test_an_id_below_the_latest_that_one_center_submits_is_superseded_in_time(program, tmp_path):
    study = synth(program, tmp_path, "--areas 12 --buses 360 --ties 36 --contingencies 12")
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        federation.publish_first(LATEST)
        replica = federation.replicas[0]

        def first_turn_of_its_center(snapshot):
            return [each.center for each in federation.in_order(snapshot)].index(replica.center)

        for snapshot in sorted(range(1, LATEST), key=first_turn_of_its_center, reverse=True)[:3]:
            federation.submit(snapshot, [replica])
            outcome = replica.get(f"/v1/snapshots/{snapshot}?wait={DEADLINE_S + 4}")
            promised(outcome["state"] != "pending", outcome)
