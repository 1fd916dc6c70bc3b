"""One replica with a wrong clock gets no snapshot refused."""

import time

from deployment import Deployment
from open_bugs import promised

from harness.clocks import wrong_clock
from harness.federation import now


def test_a_replica_that_starts_two_minutes_behind_shortens_no_deadline(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", 100).running() as federation:
        slow, sibling, _ = federation.centers["area-3"]
        federation.must_publish(1)
        for snapshot in range(2, 8):
            federation.kill(slow)
            federation.submit(snapshot, [sibling], measured_at := now())
            time.sleep(1.2)
            # It is to hear of the submission before it hears what time it is.
            neighbours = [replica for replica in federation.replicas if replica.center != slow.center]
            for replica in neighbours:
                replica.pause()
            federation.start([slow], wrong_clock(-120, tmp_path))
            time.sleep(0.5)
            for replica in neighbours:
                replica.resume()
            assert federation.is_healthy_within(90)

            outcome = sibling.get(f"/v1/snapshots/{snapshot}?wait=5")
            promised(outcome["state"] == "pending", outcome)
            federation.submit(snapshot, federation.one_per_center(1)[:2], measured_at)
            sibling.outcome(snapshot)
