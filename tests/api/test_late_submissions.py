"""A submission is checked in the same way after its snapshot has been refused."""

import re

from deployment import Deployment
from open_bugs import promised

from harness.federation import now


def test_senseless_limits_are_refused_also_after_the_deadline(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", 2).running() as federation:
        late, *others = federation.replicas
        federation.submit(1, others)
        assert late.outcome(1)["state"] == "incomplete"

        sound = federation.readings(late.center)
        unit = re.search(rb"gen,(\d+),pg", sound)[1]
        senseless = sound.replace(b"end,,,", b"gen,%s,qmin,50\ngen,%s,qmax,-50\nend,,," % (unit, unit))
        assert late.try_submit(2, now(), senseless, 60) == 400
        status = late.try_submit(1, now(), senseless, 60)
        promised(status == 400, f"it got {status}")
        assert late.try_submit(1, now(), sound, 60) == 200
