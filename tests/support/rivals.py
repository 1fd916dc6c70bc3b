"""Two contents for one ID, at two replicas of a `Deployment`."""

import time
from concurrent.futures import ThreadPoolExecutor

DEADLINE_S, TIED = 3, 409


def send_rivals(federation, snapshot, measured_at, timeout_s):
    """At the first two replicas, with different readings. Gives their statuses."""

    def send(replica):
        readings = federation.snapshot_files(1 + replica.replica)["area-1"]
        return replica.try_submit(snapshot, measured_at, readings, timeout_s)

    with ThreadPoolExecutor() as pool:
        return list(pool.map(send, federation.centers["area-1"][:2]))


def race(federation, snapshot, measured_at, timeout_s):
    """Both rivals wait in the sockets of paused replicas, so that each most likely takes its own first."""
    pair = federation.centers["area-1"][:2]
    for replica in pair:
        replica.pause()
    with ThreadPoolExecutor() as pool:
        statuses = pool.submit(send_rivals, federation, snapshot, measured_at, timeout_s)
        time.sleep(0.1)
        for replica in pair:
            replica.resume()
        return statuses.result()


def tie(federation, snapshot, measured_at):
    """The rivals come after the snapshot's end, when no vote changes any more. Whether they split the votes."""
    others = federation.one_per_center()[1:]
    federation.submit(snapshot, others)
    assert federation.centers["area-1"][0].outcome(snapshot)["state"] == "incomplete"
    if 200 in race(federation, snapshot, measured_at, 1):
        return False
    time.sleep(3)  # Until each has read the other's vote.
    return send_rivals(federation, snapshot, measured_at, 2) == [TIED, TIED]
