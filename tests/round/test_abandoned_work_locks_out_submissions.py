"""Work on a refused snapshot must not keep a center from taking the next."""

from deployment import Deployment, synth, with_rows
from open_bugs import promised
from too_much_work import SIZES, largest_first, shuffle_ends

from harness.federation import now

DEADLINE_S, ANSWER_S = 5, 15


def test_submissions_are_answered_after_snapshots_that_were_too_much_work(program, tmp_path):
    study = synth(program, tmp_path, SIZES)
    federation = Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", DEADLINE_S)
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
            status = largest.try_submit(snapshot, measured_at, readings, ANSWER_S, f"&model_version={version}")
            promised(status == 200, f"the submission of snapshot {snapshot} gets {status or 'no answer'}")
            federation.submit(snapshot, others, measured_at)
            others[0].outcome(snapshot)
