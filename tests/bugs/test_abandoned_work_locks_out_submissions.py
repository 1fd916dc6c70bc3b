"""Work on a refused snapshot must not keep a center from taking the next."""

import random

from deployment import Deployment, synth, with_rows
from open_bugs import promised

from harness.federation import now

DEADLINE_S, ANSWER_S = 5, 15
F_BUS, T_BUS = 0, 1


def shuffle_ends(branches):
    """As sorting one column of a spreadsheet does. The factors then fill in, and one step takes minutes."""
    ends = [row[T_BUS] for row in branches]
    random.Random(1).shuffle(ends)
    for row, end in zip(branches, ends, strict=True):
        if end != row[F_BUS]:
            row[T_BUS] = end


def test_submissions_are_answered_after_snapshots_that_were_too_much_work(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 18000 --ties 60 --contingencies 30")
    federation = Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", DEADLINE_S)
    largest, *others = sorted(federation.replicas, key=lambda replica: len(replica.model()), reverse=True)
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
