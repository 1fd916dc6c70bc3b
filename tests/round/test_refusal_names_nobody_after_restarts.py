"""A refusal names the center that was away throughout, whatever happened to the others."""

import time

from deployment import Deployment
from open_bugs import promised

DEADLINE_S = 12


def test_an_absent_center_is_named_after_a_power_cut_across_the_deadline(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        federation.kill(*federation.centers["area-3"])
        present = [*federation.centers["area-1"], *federation.centers["area-2"]]
        federation.submit(1, federation.one_per_center()[:2])
        time.sleep(1)
        federation.kill(*present)
        time.sleep(DEADLINE_S)
        federation.restart(present)

        outcome = present[0].outcome(1)
        assert outcome["state"] == "incomplete"
        promised((outcome["reason"], outcome["missing_areas"]) == ("unreachable", ["area-3"]), outcome)
