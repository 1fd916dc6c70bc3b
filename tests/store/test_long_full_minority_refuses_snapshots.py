"""A replica whose disk has long been full holds up no snapshot. Four such in a row get one refused."""

from pathlib import Path

from deployment import Deployment, synth
from namespaces import in_namespaces, mount_disk
from open_bugs import promised
from stalled_ledger import stall_ledger

DEADLINE_S = 100
STALL_S = DEADLINE_S // 4
"""After which the next combiner steps in."""


@in_namespaces
def test_a_snapshot_whose_first_combiner_has_a_full_disk_is_published_at_once(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 60 --ties 4 --contingencies 2")
    federation = Deployment(program, study, tmp_path, "--deadline", DEADLINE_S)
    federation.keep_data_in_memory()
    sound, _, full = federation.centers["area-1"]
    disk = mount_disk(Path(full.data_dir), "size=8m")
    with federation.running():
        federation.must_publish(latest := 100_000)
        stall_ledger(federation, full, sound, disk)

        snapshot = next(each for each in range(latest + 1, 2 * latest) if federation.in_order(each)[0] is full)
        federation.submit(snapshot, federation.one_per_center())
        outcome = sound.get(f"/v1/snapshots/{snapshot}?wait={STALL_S // 2}")
        promised(outcome["state"] == "published", f"after {STALL_S // 2} s it is {outcome}")
