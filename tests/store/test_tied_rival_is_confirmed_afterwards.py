"""409, "use a new ID", is a final answer."""

import time

from deployment import Deployment
from open_bugs import promised
from rivals import DEADLINE_S, TIED, send_rivals, tie

from harness.federation import now
from harness.replica import wait_until


def test_tied_rivals_stay_tied_when_the_third_replica_wakes(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        center = federation.centers["area-1"]
        snapshot, give_up_s = federation.publish_first(), time.monotonic() + 45
        ties = 0
        while time.monotonic() < give_up_s or not ties:
            assert time.monotonic() < give_up_s + 240, "the rivals never split the votes"
            center[2].pause()
            is_tied = tie(federation, snapshot := snapshot + 1, measured_at := now())
            center[2].resume()
            wait_until(lambda: all(replica.is_healthy() for replica in center), "the center is healthy")
            if is_tied:
                ties += 1
                time.sleep(1.5)
                statuses = send_rivals(federation, snapshot, measured_at, 15)
                promised(200 not in statuses, f"both were told {TIED}, and then {statuses}")
