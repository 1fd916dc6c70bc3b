"""Under overload a center still takes the newest snapshot."""

import time

from deployment import Deployment, synth, with_rows
from open_bugs import promised
from too_much_work import SIZES, largest_first, shuffle_ends

from harness.federation import now

DEADLINE_S, ANSWER_S = 24, 5


def test_a_submission_is_answered_while_a_snapshot_is_too_much_work(program, tmp_path):
    study = synth(program, tmp_path, SIZES)
    federation = Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", DEADLINE_S)
    largest, *others = largest_first(federation)
    largest.set("threads", 1)
    with federation.running():
        sound = federation.model_versions[largest.center]
        shuffled = largest.load_model(with_rows(largest.model(), "branch", shuffle_ends))
        readings, measured_at = federation.readings(largest.center), now()
        largest.submit(1, measured_at, readings, f"&model_version={shuffled}")
        federation.submit(1, others, measured_at)
        time.sleep(DEADLINE_S // 2 + 2)  # Each combiner that steps in takes another thread.

        status = largest.try_submit(2, now(), readings, ANSWER_S, f"&model_version={sound}")
        promised(status == 200, f"the next submission gets {status or 'no answer'}")
