"""D11. Once a replica whose folder was removed is healthy again, a sibling's disk may be lost."""

import time
from pathlib import Path

from deployment import Deployment
from open_bugs import open_bug, promised, skipped_without_its_scene, within
from tiny import Network


def serves_its_area(replica):
    return replica.call("GET", "/v1/solutions/1/area").status == 200


@open_bug("stalled-removal-leaves-a-healthy-replica-without-blobs", is_race=True)
@skipped_without_its_scene()
def test_a_solution_outlives_the_next_lost_disk(program, tmp_path):
    """The removal takes the rows, stalls until the replica is back, and then takes the blobs but not their folders."""
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        emptied, lost, absent = center = federation.centers["area-1"]
        federation.kill(absent)
        federation.must_publish(1)
        assert within(30, lambda: len(emptied.blobs()) == len(lost.blobs()))

        listed = emptied.blobs()
        for rows in Path(emptied.data_dir).glob("rows.db*"):
            rows.unlink(missing_ok=True)
        assert within(30, lambda: federation.log(emptied).count("event=ready") > 1)
        for blob in listed:
            blob.unlink()
        time.sleep(3)
        assert within(30, emptied.is_healthy)

        federation.wipe(lost)
        federation.start([lost, absent])
        assert within(30, lambda: all(each.is_healthy() for each in center))
        promised(within(10, lambda: any(map(serves_its_area, center))), "the solution is lost")
