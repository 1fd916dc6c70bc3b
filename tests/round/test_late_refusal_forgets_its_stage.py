"""A `late` refusal names the stage that was not finished, also after a blackout."""

import time

from deployment import Deployment, synth, with_rows
from open_bugs import promised
from too_much_work import SIZES, largest_first, shuffle_ends

from harness.federation import now

DEADLINE_S = 10


def test_a_snapshot_that_all_submitted_is_not_refused_for_its_submissions(program, tmp_path):
    study = synth(program, tmp_path, SIZES)
    with Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", DEADLINE_S).running() as federation:
        largest, *others = largest_first(federation)
        shuffled = largest.load_model(with_rows(largest.model(), "branch", shuffle_ends))
        measured_at = now()
        largest.submit(1, measured_at, federation.readings(largest.center), f"&model_version={shuffled}")
        federation.submit(1, others, measured_at)
        time.sleep(2)
        federation.kill(*federation.replicas)
        time.sleep(DEADLINE_S)
        federation.restart(others)
        time.sleep(0.3)
        federation.restart([largest])

        outcome = others[0].outcome(1)
        promised(outcome["reason"] != "late" or outcome["unfinished"]["stage"] != "submissions", outcome)
        promised(outcome["missing_areas"], outcome)
