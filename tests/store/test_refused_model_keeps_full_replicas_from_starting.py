"""A model that got 507 is left on the one replica that had room. No start may wait for room for it."""

import shutil
from pathlib import Path

import pytest
from deployment import Deployment
from namespaces import in_namespaces, mount_disk
from open_bugs import promised, within

from harness.replica import wait_until


def fill(disk, name):
    with pytest.raises(OSError, match="No space left"):
        (disk / name).write_bytes(bytes(shutil.disk_usage(disk).total))


@in_namespaces
def test_a_full_replica_starts_without_a_model_that_was_never_confirmed(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--deadline", 4)
    first, second, roomy = federation.centers["area-1"]
    disks = [mount_disk(Path(each.data_dir), "size=64m") for each in (first, second)]
    with federation.running():
        wait_until(lambda: len(first.blobs()) == len(second.blobs()) == len(roomy.blobs()), "all have the model")
        for disk in disks:
            fill(disk, "ballast")
        before = len(roomy.blobs())
        outages = "".join((roomy.folder / "contingencies.csv").read_text().splitlines(True)[:2]) + "end,,\n"
        (roomy.folder / "contingencies.csv").write_text(outages)
        assert roomy.call(*roomy.post_model(roomy.model())).status == 507
        wait_until(lambda: len(roomy.blobs()) > before, "one replica has the model")

        federation.kill(first)
        federation.start([first])
        promised(within(15, first.is_healthy), "the full replica does not become healthy")
