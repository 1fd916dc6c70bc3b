"""D11. Once a replica whose folder was removed is healthy again, a sibling's disk may be lost."""

import time
from pathlib import Path

from deployment import Deployment
from open_bugs import within
from tiny import Network

from harness.replica import wait_until


def names(replica):
    return {blob.name for blob in replica.blobs()}


def test_a_solution_outlives_the_next_lost_disk(program, tmp_path):
    """The removal takes the rows, stalls until the replica is back, and then takes the blobs but not their folders."""
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        emptied, lost, absent = center = federation.centers["area-1"]
        federation.must_publish(1)
        federation.kill(emptied)
        for rows in Path(emptied.data_dir).glob("rows.db*"):
            rows.unlink()
        federation.restart([emptied])
        federation.kill(absent)
        federation.must_publish(2, [lost, *federation.one_per_center()[1:]])
        wait_until(lambda: names(emptied) >= names(lost), "both have every blob")

        for blob in emptied.blobs():
            blob.unlink(missing_ok=True)
        time.sleep(3)
        assert within(30, emptied.is_healthy)
        assert names(emptied) >= names(lost), "it is healthy without its blobs"

        federation.wipe(lost)
        federation.restart([lost, absent])
        assert all(replica.get("/v1/solutions/2/area")["buses"] for replica in center)
