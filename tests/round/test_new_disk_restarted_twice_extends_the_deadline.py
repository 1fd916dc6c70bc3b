"""A lost disk does not extend a deadline, even if its replica is restarted before it has caught up."""

import time

from deployment import NO_ANSWER, Deployment
from open_bugs import promised, within

from harness.federation import now
from harness.replica import PATIENCE_S, at_once, wait_until

DEADLINE_S = 6


def test_late_submissions_are_refused_though_the_emptied_replica_restarts_while_it_waits(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        emptied, witness, sleeper = federation.centers["area-1"]
        late = federation.one_per_center()[1:]
        dark = [replica for replica in federation.replicas if replica not in (witness, sleeper)]
        snapshot = federation.publish_first() + 1
        wait_until(lambda: all(replica.is_healthy() for replica in federation.replicas), "all are healthy")
        sleeper.pause()
        federation.submit(snapshot, [emptied], measured_at := now())
        time.sleep(0.5)
        federation.kill(witness, *dark)
        federation.wipe(emptied)
        time.sleep(DEADLINE_S + 2)
        sleeper.resume()
        federation.start(dark)
        time.sleep(2)
        federation.kill(emptied)
        federation.start([emptied])
        time.sleep(0.5)
        federation.start([witness])

        def is_answered(replica):
            status = replica.try_submit(snapshot, measured_at, federation.readings(replica.center), 10)
            return status not in (NO_ANSWER, 503)

        assert all(at_once(late, lambda replica: within(PATIENCE_S, lambda: is_answered(replica))))
        promised(late[0].outcome(snapshot)["state"] != "published", "submissions over 2 s late were published")
