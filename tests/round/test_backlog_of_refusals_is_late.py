"""P4. Every snapshot is refused at its deadline, however many are overdue together."""

import time

from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea

from harness.federation import now
from harness.replica import at_once

DEADLINE_S, ALLOWED_S, ROUND_TRIP_S = 5, 4, 0.1


@in_namespaces
def test_two_hundred_snapshots_that_one_center_alone_submitted_are_refused_in_time(program, study, tmp_path):
    federation = WideArea(program, study, tmp_path, "--replicas", 1, "--deadline", DEADLINE_S)
    federation.set_apart(ROUND_TRIP_S)
    with federation.running():
        replica, readings, snapshots = federation.replicas[0], federation.readings("area-1"), range(1, 201)
        at_once(snapshots, lambda snapshot: replica.submit(snapshot, now(), readings))
        time.sleep(DEADLINE_S + ALLOWED_S)

        pending = [each for each in snapshots if replica.get(f"/v1/snapshots/{each}")["state"] == "pending"]
        promised(not pending, f"{len(pending)} are still pending")
