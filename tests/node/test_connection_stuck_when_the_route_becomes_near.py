"""Nothing is sent while nothing is undecided, however the route has changed."""

import itertools
import threading
import time

from delay import Delay
from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea, limit_rate

from harness.federation import now
from harness.replica import at_once

DEADLINE_S = 10
NOTICE_S = 6
"""For the replicas to find that their peers are far."""
QUIET_BYTES_S = 100_000


def is_quiet(federation):
    before = at_once(federation.replicas, federation.received_bytes)
    time.sleep(1)
    after = at_once(federation.replicas, federation.received_bytes)
    return all(end - start < QUIET_BYTES_S for end, start in zip(after, before, strict=True))


def try_snapshot(federation, snapshot):
    """With a stuck connection, any step may fail."""
    measured_at = now()

    def submit_and_wait(replica):
        if replica.try_submit(snapshot, measured_at, federation.readings(replica.center), DEADLINE_S) == 200:
            replica.call("GET", f"/v1/snapshots/{snapshot}?wait={DEADLINE_S + 5}")

    at_once(federation.one_per_center(), submit_and_wait)


@in_namespaces
def test_links_fall_quiet_after_the_short_route_has_returned_in_mid_solve(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 1500 --ties 120 --contingencies 900")
    federation, snapshots = WideArea(program, study, tmp_path, "--deadline", DEADLINE_S), itertools.count(1)
    route = Delay()

    def take_route(round_trip_s, mbit_s):
        route.round_trip_s = round_trip_s
        limit_rate("detour", mbit_s)

    with federation.running():
        for return_s in (1.5, 2.5, 2, 3, 1.8):
            take_route(0.04, 10)
            time.sleep(NOTICE_S)
            threading.Timer(return_s, take_route, (0, 10_000)).start()
            until_s = time.monotonic() + return_s + 2
            while time.monotonic() < until_s:
                try_snapshot(federation, next(snapshots))
            promised(any(is_quiet(federation) for _ in range(15)), "15 s after the last snapshot, a link is still busy")
