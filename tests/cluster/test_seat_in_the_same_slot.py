"""Every center restores, and a spare machine takes a seat in the slot in which the old one had once taken its own."""

import pytest
from deployment import Installed
from namespaces import in_namespaces
from spare_machine import replacing_the_first, three_centers

from harness.replica import wait_until


def noted_slot(replica):
    file = replica.folder / "keys/replica-0.seat"
    return int(file.read_text().split()[1]) if file.exists() else 0


@pytest.mark.parametrize("later_by", [1, 0])
@in_namespaces
def test_the_old_machine_exits(program, tmp_path, later_by):
    with three_centers(program, tmp_path).running() as federation:
        far = federation.centers["area-1"][2]
        federation.must_publish(1)
        backups = {each.settings: tmp_path / f"backup-{each.center}-{each.replica}" for each in federation.replicas}
        for settings, backup in backups.items():
            program.succeed("backup", "--config", settings, backup)
        federation.wipe(*federation.replicas)
        for settings, backup in backups.items():
            program.succeed("restore", "--config", settings, backup)
        federation.restart(federation.replicas)

        with replacing_the_first(federation) as old:
            spare = Installed(program, tmp_path / "spare/centers/area-1/replica-0.toml")
            wait_until(lambda: noted_slot(spare) > noted_slot(old), "the successor has noted its seat")
            federation.must_publish(2, [far, *federation.one_per_center()[1:]])
            federation.wipe(old)
            seat = old.folder / "keys/replica-0.seat"
            host, _, *rest = seat.read_text().split()
            # As if it had been off since before the restore.
            seat.write_text(" ".join([host, str(noted_slot(spare) + later_by), *rest]) + "\n")
            federation.start([old])
