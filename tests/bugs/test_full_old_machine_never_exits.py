"""A replaced machine exits once its link returns, also if its disk has long been full."""

from pathlib import Path

from namespaces import in_namespaces, mount_disk
from open_bugs import open_bug
from spare_machine import LATEST, replacing_the_first, three_centers
from stalled_ledger import stall_ledger


@open_bug("full-old-machine-never-exits")
@in_namespaces
def test_it_exits_though_its_ledger_has_stopped(program, tmp_path):
    federation = three_centers(program, tmp_path)
    federation.keep_data_in_memory()
    full, sound, _ = federation.centers["area-1"]
    disk = mount_disk(Path(full.data_dir), "size=8m")
    with federation.running():
        federation.must_publish(LATEST)
        federation.replicas.remove(full)  # So that no submission goes to it.
        try:
            stall_ledger(federation, full, sound, disk)
        finally:
            federation.replicas.insert(0, full)
        with replacing_the_first(federation, patience_s=15):
            pass
