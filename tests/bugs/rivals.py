"""Two contents for one ID, at two replicas of a `Deployment`."""

import time
from concurrent.futures import ThreadPoolExecutor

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
