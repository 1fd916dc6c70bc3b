"""P4. A refusal lists the center that was away, and not those that submitted as soon as they could."""

import time

from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea

DEADLINE_S = 4


@in_namespaces
def test_a_center_that_was_cut_off_with_an_early_submission_is_the_one_named(program, study, tmp_path):
    with WideArea(program, study, tmp_path, "--replicas", 1, "--deadline", DEADLINE_S).running() as federation:
        *healthy, away = federation.replicas
        federation.part([away], healthy)
        federation.submit(1, [away])
        time.sleep(DEADLINE_S + 2)
        federation.submit(1, healthy)
        federation.part([], [])

        outcome = healthy[0].outcome(1)
        assert outcome["state"] == "incomplete", outcome
        promised(outcome["missing_areas"] == [away.center], outcome)
