"""Pauses, restarts, lost disks and wrong clocks move no deadline."""

import time

from deployment import NO_ANSWER, Deployment, synth
from open_bugs import promised, within

from harness.clocks import wrong_clock
from harness.federation import now
from harness.replica import PATIENCE_S, at_once, wait_until


def test_an_id_below_the_latest_that_one_center_submits_is_superseded_in_time(program, tmp_path):
    """With every center there, no outcome comes over 4 s after the deadline."""
    deadline_s, latest = 3, 20_000
    study = synth(program, tmp_path, "--areas 12 --buses 360 --ties 36 --contingencies 12")
    with Deployment(program, study, tmp_path, "--deadline", deadline_s).running() as federation:
        federation.publish_first(latest)
        replica = federation.replicas[0]

        def first_turn_of_its_center(snapshot):
            return [each.center for each in federation.in_order(snapshot)].index(replica.center)

        for snapshot in sorted(range(1, latest), key=first_turn_of_its_center, reverse=True)[:3]:
            federation.submit(snapshot, [replica])
            outcome = replica.get(f"/v1/snapshots/{snapshot}?wait={deadline_s + 4}")
            promised(outcome["state"] != "pending", outcome)


def test_late_submissions_are_refused_though_the_emptied_replica_restarts_while_it_waits(program, study, tmp_path):
    """A lost disk does not extend a deadline, even if its replica is restarted before it has caught up."""
    deadline_s = 6
    with Deployment(program, study, tmp_path, "--deadline", deadline_s).running() as federation:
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
        time.sleep(deadline_s + 2)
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


def test_a_replica_that_starts_two_minutes_behind_shortens_no_deadline(program, study, tmp_path):
    """One replica with a wrong clock gets no snapshot refused."""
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


def test_late_submissions_are_refused_though_the_only_witness_of_the_first_returns_last(program, study, tmp_path):
    """Neither a blackout nor a lost disk extends a deadline."""
    deadline_s = 6
    with Deployment(program, study, tmp_path, "--deadline", deadline_s).running() as federation:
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
        time.sleep(deadline_s + 2)
        sleeper.resume()
        federation.start(dark)
        time.sleep(1)
        federation.start([witness])

        def is_answered(replica):
            status = replica.try_submit(snapshot, measured_at, federation.readings(replica.center), 10)
            return status not in (NO_ANSWER, 503)

        assert all(at_once(late, lambda replica: within(PATIENCE_S, lambda: is_answered(replica))))
        promised(late[0].outcome(snapshot)["state"] != "published", "submissions over 2 s late were published")


def test_late_submissions_are_refused_though_a_replica_slept_through_the_first(program, study, tmp_path):
    """Neither a restart nor a blackout extends a deadline."""
    deadline_s = 6
    with Deployment(program, study, tmp_path, "--deadline", deadline_s).running() as federation:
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
            time.sleep(deadline_s + 2)
            federation.start(dark)
            sleeper.resume()
            submit_at_once(snapshot, measured_at)
            promised(late[0].outcome(snapshot)["state"] != "published", "submissions over 2 s late were published")


def test_a_lone_submitter_is_named_and_those_that_follow_get_an_estimate(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", 5, "--replicas", 1).running() as federation:
        *others, early = federation.replicas
        snapshot = federation.publish_first() + 1
        federation.submit(snapshot, [early])
        assert early.outcome(snapshot)["submitted_alone"] == early.center
        federation.submit(snapshot, others)
        for replica in others:

            def estimates(replica=replica):
                listed = replica.get(f"/v1/studies?snapshot={snapshot}")["studies"]
                return [each["absent"] for each in listed if each["state"] == "done"]

            wait_until(estimates, "there is an estimate")
            assert estimates() == [[early.center]]
