"""410, "use a new ID", is a final answer."""

import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from open_bugs import open_bug, promised

from harness.federation import now
from harness.replica import wait_until

DEADLINE_S, TIED = 3, 410


def send_rivals(federation, snapshot, measured_at, timeout_s):
    """At the first two replicas, with different readings. Gives their statuses."""

    def send(replica):
        readings = federation.snapshot_files(1 + replica.replica)["area-1"]
        return replica.try_submit(snapshot, measured_at, readings, timeout_s)

    with ThreadPoolExecutor() as pool:
        return list(pool.map(send, federation.centers["area-1"][:2]))


def tie(federation, snapshot, measured_at):
    """Both rivals wait in the sockets of paused replicas, so that each takes its own first. Whether that worked."""
    pair = federation.centers["area-1"][:2]
    for replica in pair:
        replica.pause()
    with ThreadPoolExecutor() as pool:
        statuses = pool.submit(send_rivals, federation, snapshot, measured_at, 1)
        time.sleep(0.1)
        for replica in pair:
            replica.resume()
        if 200 in statuses.result():
            return False
    time.sleep(DEADLINE_S + 3)
    return send_rivals(federation, snapshot, measured_at, 2) == [TIED, TIED]


@open_bug("tied-rival-is-confirmed-afterwards", is_race=True)
def test_tied_rivals_stay_tied_when_the_third_replica_wakes(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        center = federation.centers["area-1"]
        snapshot, give_up_s = federation.publish_first(), time.monotonic() + 45
        while time.monotonic() < give_up_s:
            center[2].pause()
            is_tied = tie(federation, snapshot := snapshot + 1, measured_at := now())
            center[2].resume()
            wait_until(lambda: all(replica.is_healthy() for replica in center), "the center is healthy")
            if is_tied:
                time.sleep(1.5)
                statuses = send_rivals(federation, snapshot, measured_at, 15)
                promised(200 not in statuses, f"both were told {TIED}, and then {statuses}")
