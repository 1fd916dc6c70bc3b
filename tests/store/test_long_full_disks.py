"""A disk stays full while the federation goes on recording refusals."""

from pathlib import Path

from deployment import Deployment
from namespaces import fill_disks, in_namespaces, mount_disk
from open_bugs import promised, within

from harness.federation import now
from harness.replica import at_once

LATEST = 100_000
NO_READINGS = b"table,element,field,value\nend,,,\n"


@in_namespaces
def test_retention_frees_a_full_disk_after_any_number_of_refusals(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--replicas", 1)
    full, neighbour, _ = federation.replicas
    disk = mount_disk(Path(full.data_dir), "size=6m")
    with federation.running():
        for snapshot in range(LATEST - 30, LATEST + 1):
            federation.must_publish(snapshot)
        fill_disks([disk])
        # An ID below the latest is the quickest way to a refusal.
        for first in range(1, 3000, 50):
            at_once(range(first, first + 50), lambda each: neighbour.submit(each, now(), NO_READINGS, "&partial=true"))
            neighbour.outcome(first)
            if federation.log(full).count("cannot write") > 100:
                break

        federation.kill(full)
        full.settings.write_text(f"{full.settings.read_text()}[retention]\nsolution_hours = 0.0001\n")
        federation.start([full])
        promised(within(10, full.is_healthy), "the replica cannot start, and so erases nothing")
