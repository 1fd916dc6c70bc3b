"""Two contents are submitted for one snapshot ID."""

import time
from pathlib import Path

from deployment import Deployment
from namespaces import fill_disks, in_namespaces, mount_disk
from old_vote import put_an_old_disk_back
from open_bugs import promised
from rivals import DEADLINE_S, TIED, race, send_rivals, tie

from harness.federation import now
from harness.replica import wait_until


def test_an_old_disk_brings_in_a_vote_that_nobody_had_read(program, tmp_path):
    """A submission that was told of a conflict is told so again, also once a lost disk has been put back."""
    put_an_old_disk_back(program, tmp_path, loses_the_rivals_blob=False)


def test_once_an_old_disk_is_put_back(program, tmp_path):
    """A submission that was told of a conflict is told so again, also if its rival's only copy was lost."""
    put_an_old_disk_back(program, tmp_path, loses_the_rivals_blob=True)


def test_one_of_two_rivals_is_taken_while_the_third_replica_is_down(program, study, tmp_path):
    """Of two contents for one ID, one is taken and the other gets 409, also while a minority is down."""
    with Deployment(program, study, tmp_path).running() as federation:
        first, _, third = federation.centers["area-1"]
        federation.kill(third)
        for snapshot in range(1, 11):
            statuses = race(federation, snapshot, now(), 20)
            promised(sorted(statuses) == [200, 409], f"the rivals were told {statuses}")
            federation.submit(snapshot, federation.one_per_center()[1:])
            promised(first.outcome(snapshot)["state"] == "published", f"snapshot {snapshot} was refused")


@in_namespaces
def test_one_of_two_rivals_is_taken_while_the_third_disk_is_full(program, study, tmp_path):
    """Of two contents for one ID, one is taken and the other gets 409, also while a minority's disks are full."""
    federation = Deployment(program, study, tmp_path)
    disk = mount_disk(Path(federation.centers["area-1"][2].data_dir), "size=8m")
    with federation.running():
        for snapshot in range(1, 11):
            fill_disks([disk])
            statuses = race(federation, snapshot, now(), 20)
            promised(sorted(statuses) == [200, 409], f"the rivals were told {statuses}")


def test_tied_rivals_stay_tied_when_the_third_replica_wakes(program, study, tmp_path):
    """409, "use a new ID", is a final answer."""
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
