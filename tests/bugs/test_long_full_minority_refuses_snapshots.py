"""A replica whose disk has long been full holds up no snapshot. Four such in a row get one refused."""

import shutil
from pathlib import Path

import pytest
from deployment import Deployment, synth
from namespaces import in_namespaces, mount_disk
from open_bugs import promised

from harness.replica import at_once

DEADLINE_S = 100
STALL_S = DEADLINE_S // 4
"""After which the next combiner steps in."""
LEAST_RECORDS, MOST_RECORDS = 2200, 3000
"""More than the ledger keeps in memory while it cannot write."""
BEHIND = 100
"""Far more than one step's records."""


def fill(disk):
    """Also takes the room that the replica has kept in reserve, once it gives that up."""
    with pytest.raises(OSError, match="No space left"), (disk / "ballast").open("ab") as ballast:
        ballast.write(bytes(shutil.disk_usage(disk).total))


def position_at(replica):
    return replica.call("GET", "/v1/health").json()["position"]


@in_namespaces
def test_a_snapshot_whose_first_combiner_has_a_full_disk_is_published_at_once(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 60 --ties 4 --contingencies 2")
    federation = Deployment(program, study, tmp_path, "--deadline", DEADLINE_S)
    federation.keep_data_in_memory()
    sound, _, full = federation.centers["area-1"]
    disk = mount_disk(Path(full.data_dir), "size=8m")
    with federation.running():
        federation.must_publish(latest := 100_000)
        # An ID below the latest is the quickest way to a record.
        for first in range(1, MOST_RECORDS, 20):
            fill(disk)
            at_once(range(first, first + 20), federation.decide)
            if first + 20 >= LEAST_RECORDS and position_at(sound) - position_at(full) > BEHIND:
                break
        else:
            pytest.fail("the full replica's ledger never stopped")

        snapshot = next(each for each in range(latest + 1, 2 * latest) if federation.in_order(each)[0] is full)
        federation.submit(snapshot, federation.one_per_center())
        outcome = sound.get(f"/v1/snapshots/{snapshot}?wait={STALL_S // 2}")
        promised(outcome["state"] == "published", f"after {STALL_S // 2} s it is {outcome}")
