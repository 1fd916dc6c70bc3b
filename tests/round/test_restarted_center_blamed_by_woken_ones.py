"""D12. Centers that return from a pause do not get one blamed that was up at the deadline, and had submitted."""

import time

from deployment import Deployment, synth
from open_bugs import promised

DEADLINE_S = 4


def test_it_restarts_just_before_they_wake(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 90 --ties 6 --contingencies 3")
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        center = federation.centers["area-1"]
        others = [each for each in federation.replicas if each not in center]
        snapshot = federation.publish_first() + 1
        federation.await_in_step("area-1")
        federation.submit(snapshot, federation.one_per_center()[:2])
        time.sleep(0.4)
        for replica in others:
            replica.pause()
        assert center[0].outcome(snapshot)["state"] == "incomplete"
        federation.kill(*center)
        federation.start(center)
        time.sleep(2)
        for replica in others:
            replica.resume()
        outcome = others[0].outcome(snapshot)
        promised("area-1" not in outcome["missing_areas"], outcome)
