"""Of two contents for one ID, one is taken and the other gets 409, also while a minority's disks are full."""

from pathlib import Path

from deployment import Deployment
from namespaces import fill_disks, in_namespaces, mount_disk
from open_bugs import promised
from rivals import race

from harness.federation import now


@in_namespaces
def test_one_of_two_rivals_is_taken_while_the_third_disk_is_full(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    disk = mount_disk(Path(federation.centers["area-1"][2].data_dir), "size=8m")
    with federation.running():
        for snapshot in range(1, 11):
            fill_disks([disk])
            statuses = race(federation, snapshot, now(), 20)
            promised(sorted(statuses) == [200, 409], f"the rivals were told {statuses}")
