"""More work than a federation can do before the deadline."""

import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment, synth, with_rows
from namespaces import in_namespaces
from open_bugs import promised
from too_much_work import SIZES, largest_first, shuffle_ends
from wide_area import WideArea

from harness.federation import now
from harness.replica import at_once


def test_submissions_are_answered_after_snapshots_that_were_too_much_work(program, tmp_path):
    """Work on a refused snapshot must not keep a center from taking the next."""
    deadline_s, answer_s = 5, 15
    study = synth(program, tmp_path, SIZES)
    federation = Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", deadline_s)
    largest, *others = largest_first(federation)
    largest.set("threads", 1)
    with federation.running():
        federation.publish_first()
        loaded = largest.call(*largest.post_model(with_rows(largest.model(), "branch", shuffle_ends)))
        assert loaded.status in (200, 400), loaded
        sound = federation.model_versions[largest.center]
        shuffled = loaded.json().get("model_version", sound)  # To refuse such a model would be a cure too.

        for snapshot, version in enumerate((shuffled, shuffled, shuffled, sound), 100):
            readings, measured_at = federation.readings(largest.center), now()
            status = largest.try_submit(snapshot, measured_at, readings, answer_s, f"&model_version={version}")
            promised(status == 200, f"the submission of snapshot {snapshot} gets {status or 'no answer'}")
            federation.submit(snapshot, others, measured_at)
            others[0].outcome(snapshot)


@in_namespaces
def test_two_hundred_snapshots_that_one_center_alone_submitted_are_refused_in_time(program, study, tmp_path):
    """P4. Every snapshot is refused at its deadline, however many are overdue together."""
    deadline_s, allowed_s, round_trip_s = 5, 4, 0.1
    federation = WideArea(program, study, tmp_path, "--replicas", 1, "--deadline", deadline_s)
    federation.set_apart(round_trip_s)
    with federation.running():
        replica, readings, snapshots = federation.replicas[0], federation.readings("area-1"), range(1, 201)
        at_once(snapshots, lambda snapshot: replica.submit(snapshot, now(), readings))
        time.sleep(deadline_s + allowed_s)

        pending = [each for each in snapshots if replica.get(f"/v1/snapshots/{each}")["state"] == "pending"]
        promised(not pending, f"{len(pending)} are still pending")


def test_a_snapshot_that_all_submitted_is_not_refused_for_its_submissions(program, tmp_path):
    """A `late` refusal names the stage that was not finished, also after a blackout."""
    deadline_s = 10
    study = synth(program, tmp_path, SIZES)
    with Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", deadline_s).running() as federation:
        largest, *others = largest_first(federation)
        shuffled = largest.load_model(with_rows(largest.model(), "branch", shuffle_ends))
        measured_at = now()
        largest.submit(1, measured_at, federation.readings(largest.center), f"&model_version={shuffled}")
        federation.submit(1, others, measured_at)
        time.sleep(2)
        federation.kill(*federation.replicas)
        time.sleep(deadline_s)
        federation.restart(others)
        time.sleep(0.3)
        federation.restart([largest])

        outcome = others[0].outcome(1)
        promised(outcome["reason"] != "late" or outcome["unfinished"]["stage"] != "submissions", outcome)
        promised(outcome["missing_areas"], outcome)


@in_namespaces
def test_new_snapshots_publish_once_a_center_is_back_from_a_long_absence(program, tmp_path):
    """After a fault the next snapshots publish, however many old ones are still to be refused."""
    deadline_s, backlog = 15, 600
    study = synth(program, tmp_path, "--areas 2 --buses 300 --ties 12 --contingencies 30")
    federation = WideArea(program, study, tmp_path, "--deadline", deadline_s)
    federation.set_apart(0.1, siblings_too=True)
    with federation.running():
        first = federation.publish_first() + 1
        federation.kill(*federation.centers["area-2"])
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda each: federation.submit(each, federation.replicas[:1]), range(first, first + backlog)))
        time.sleep(deadline_s + 1)
        federation.start(federation.centers["area-2"])
        promised(federation.is_healthy_within(90), "a replica is not healthy after 90 s")

        for snapshot in range(10_000, 10_005):
            outcome = federation.decide(snapshot)
            promised(outcome["state"] == "published", outcome)


def test_a_submission_is_answered_while_a_snapshot_is_too_much_work(program, tmp_path):
    """Under overload a center still takes the newest snapshot."""
    deadline_s, answer_s = 24, 5
    study = synth(program, tmp_path, SIZES)
    federation = Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", deadline_s)
    largest, *others = largest_first(federation)
    largest.set("threads", 1)
    with federation.running():
        sound = federation.model_versions[largest.center]
        shuffled = largest.load_model(with_rows(largest.model(), "branch", shuffle_ends))
        readings, measured_at = federation.readings(largest.center), now()
        largest.submit(1, measured_at, readings, f"&model_version={shuffled}")
        federation.submit(1, others, measured_at)
        time.sleep(deadline_s // 2 + 2)  # Each combiner that steps in takes another thread.

        status = largest.try_submit(2, now(), readings, answer_s, f"&model_version={sound}")
        promised(status == 200, f"the next submission gets {status or 'no answer'}")
