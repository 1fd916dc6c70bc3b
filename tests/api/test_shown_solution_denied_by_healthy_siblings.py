"""Once a replica has shown a solution, no sibling says that there is none."""

import time

from namespaces import in_namespaces
from open_bugs import promised, within
from wide_area import WideArea

from harness.replica import wait_until

ROUND_TRIP_S = 0.1
BLOBS_ONCE_SEALED = 5
"""The submission, and the seal with what it names."""


@in_namespaces
def test_a_partition_between_the_seal_and_the_decision_takes_no_solution_back(program, study, tmp_path):
    federation = WideArea(program, study, tmp_path)
    federation.set_apart(ROUND_TRIP_S)
    with federation.running():
        first, *siblings = federation.centers["area-1"]
        latest = federation.publish_first()
        for snapshot, share in enumerate((0.6, 0.3, 0.9, 0.6), latest + 1):
            sealed = len(first.blobs()) + BLOBS_ONCE_SEALED
            federation.submit(snapshot, federation.one_per_center(), number=1 + snapshot % 4)
            give_up_s = time.monotonic() + 5
            while len(first.blobs()) < sealed and time.monotonic() < give_up_s:
                time.sleep(0.002)
            time.sleep(share * ROUND_TRIP_S)
            federation.part(siblings, federation.others(*siblings))

            path = f"/v1/solutions/{snapshot}"
            if within(5, lambda path=path: first.call("GET", path).status == 200):
                statuses = [sibling.call("GET", path).status for sibling in siblings]
                promised(404 not in statuses, f"replica 0 has shown solution {snapshot}; its siblings give {statuses}")
            federation.part([], [])
            wait_until(lambda: all(replica.is_healthy() for replica in federation.replicas), "all are healthy")
            siblings[0].outcome(snapshot)
