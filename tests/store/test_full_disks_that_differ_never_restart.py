"""Disks that fill one after another leave a refused submission on the last. No start may wait for room for it."""

import shutil
from pathlib import Path

import pytest
from deployment import Deployment
from namespaces import in_namespaces, mount_disk
from open_bugs import promised, within

from harness.federation import now
from harness.replica import PATIENCE_S, wait_until


@in_namespaces
def test_a_full_replica_starts_without_what_only_one_sibling_had_room_for(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--deadline", 4)
    first, second, roomy = federation.centers["area-1"]
    disks = [mount_disk(Path(each.data_dir), "size=64m") for each in (first, second)]
    with federation.running():
        wait_until(lambda: len(first.blobs()) == len(second.blobs()) == len(roomy.blobs()), "all have the model")
        for disk in disks:
            with pytest.raises(OSError, match="No space left"):
                (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).total))
        before = len(roomy.blobs())
        assert roomy.try_submit(1, now(), federation.readings("area-1"), PATIENCE_S) > 500
        wait_until(lambda: len(roomy.blobs()) > before, "one replica has the submission")
        wait_until(lambda: roomy.call("GET", "/v1/snapshots/1").json().get("state") == "incomplete", "it is refused")

        federation.kill(first)
        federation.start([first])
        promised(within(PATIENCE_S, first.is_healthy), "the full replica does not become healthy")
