"""Clients of a replica that is cut off from its siblings."""

import json
import subprocess
import time

from namespaces import in_namespaces
from open_bugs import promised, within
from wide_area import WideArea

from harness.federation import now
from harness.replica import wait_until

PATIENCE_S = 30
"""Twice the clients' limit on silence."""


@in_namespaces
def test_watch_moves_on_from_a_replica_that_is_cut_off_from_its_peers(program, study, tmp_path):
    """`watch` skips nothing when a replica fails, also one that it can still reach."""
    output = tmp_path / "watched"

    def watched():
        lines = output.read_text().splitlines(keepends=True)
        return [json.loads(line)["snapshot"] for line in lines if line.startswith("{") and line.endswith("\n")]

    with WideArea(program, study, tmp_path).running() as federation, output.open("w") as file:
        subprocess.Popen([program.path, "watch", federation.center_folder("area-1"), "--json"], stdout=file)
        snapshot = 0
        while not within(1, watched):
            snapshot += 1
            assert snapshot < 30, "watch prints nothing"
            federation.must_publish(snapshot)

        first = federation.replicas[0]
        federation.part([first], federation.others(first))
        federation.must_publish(snapshot + 1, federation.one_per_center(1))
        promised(within(PATIENCE_S, lambda: snapshot + 1 in watched()), f"watch has printed only {watched()}")


ROUND_TRIP_S = 0.1
BLOBS_ONCE_SEALED = 5
"""The submission, and the seal with what it names."""


@in_namespaces
def test_a_partition_between_the_seal_and_the_decision_takes_no_solution_back(program, study, tmp_path):
    """Once a replica has shown a solution, no sibling says that there is none."""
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


@in_namespaces
def test_status_tells_of_a_publication_that_the_first_replica_has_missed(program, study, tmp_path):
    """A snapshot has one outcome, whichever replica a client asks first."""
    with WideArea(program, study, tmp_path).running() as federation:
        first, measured_at = federation.replicas[0], now()
        sibling, *neighbours = federation.one_per_center(1)
        federation.submit(1, [first], measured_at)
        federation.part([first], federation.others(first))
        federation.submit(1, neighbours, measured_at)
        assert sibling.outcome(1)["state"] == "published"
        wait_until(lambda: not first.is_healthy(), "the replica knows that it is cut off")

        result = program.run("status", federation.center_folder("area-1"), 1)
        promised(result.returncode == 0, result.stdout + result.stderr)
