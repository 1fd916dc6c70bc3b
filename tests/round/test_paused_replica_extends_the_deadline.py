"""Neither a restart nor a blackout extends a deadline."""

import time

from deployment import NO_ANSWER, Deployment
from open_bugs import promised, within

from harness.federation import now
from harness.replica import PATIENCE_S, at_once, wait_until

DEADLINE_S = 6


def test_late_submissions_are_refused_though_a_replica_slept_through_the_first(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        early, *late = federation.one_per_center()
        sleeper = federation.centers["area-1"][2]
        dark = [replica for replica in federation.replicas if replica is not sleeper]

        def submit_at_once(snapshot, measured_at):
            def is_answered(replica):
                status = replica.try_submit(snapshot, measured_at, federation.readings(replica.center), 10)
                return status not in (NO_ANSWER, 503)

            assert all(at_once(late, lambda replica: within(PATIENCE_S, lambda: is_answered(replica))))

        first = federation.publish_first()
        for snapshot in (first + 1, first + 2):
            wait_until(lambda: all(replica.is_healthy() for replica in federation.replicas), "all are healthy")
            sleeper.pause()
            federation.submit(snapshot, [early], measured_at := now())
            time.sleep(0.5)
            federation.kill(*dark)
            time.sleep(DEADLINE_S + 2)
            federation.start(dark)
            sleeper.resume()
            submit_at_once(snapshot, measured_at)
            promised(late[0].outcome(snapshot)["state"] != "published", "submissions over 2 s late were published")
