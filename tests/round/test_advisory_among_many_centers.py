"""Advisory studies go on at once among many centers, though one has died with a snapshot in hand."""

import time

from deployment import Deployment, synth
from open_bugs import promised, within


def test_the_next_snapshot_is_estimated_within_seconds(program, tmp_path):
    study = synth(program, tmp_path, "--areas 17 --buses 340 --ties 51 --contingencies 17")
    with Deployment(program, study, tmp_path, "--deadline", 120, "--replicas", 1).running() as federation:
        asker, *_, dead = federation.replicas
        living = federation.replicas[:-1]

        def is_estimated(snapshot):
            return any(each["snapshot"] == snapshot for each in asker.get("/v1/studies")["studies"])

        def has_announced_alone():
            return len(asker.call("GET", "/v1/snapshots/2").json().get("missing_areas", [])) == len(living)

        asker.succeed("PUT", "/v1/advisory", b'{"every_cycle": true}')
        federation.must_publish(1)
        federation.submit(2, [dead])
        assert within(30, has_announced_alone)
        time.sleep(1)
        federation.kill(dead)
        federation.submit(2, living)
        assert within(30, lambda: is_estimated(2))
        time.sleep(1)
        federation.submit(3, living)
        promised(within(40, lambda: is_estimated(3)), "snapshot 3 has no advisory study")
