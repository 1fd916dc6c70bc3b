"""A replica whose disk has room, but refuses writes, must not pass for one that its center can rely on."""

import subprocess
from pathlib import Path

from namespaces import in_namespaces
from test_files_on_one_disk import deploy
from test_replaced_archives import submit_other_readings, sync

from harness.replica import wait_until


def is_failing(replica):
    health = replica.call("GET", "/v1/health")
    return health.status == 503 and "refuses writes" in health.json()["message"]


@in_namespaces
def test_it_is_unhealthy_until_it_has_saved_the_files_that_were_refused(program, tmp_path):
    with deploy(program, tmp_path).running() as federation:
        *siblings, failing = federation.centers["area-1"]
        federation.must_publish(1)
        sync(failing)
        blobs = Path(failing.data_dir) / "blobs"
        subprocess.run(["mount", "--bind", "-o", "ro", blobs, blobs], check=True)
        submit_other_readings(federation, 2)
        wait_until(lambda: is_failing(failing), "its health names the disk")
        assert all(sibling.is_healthy() for sibling in siblings)

        subprocess.run(["umount", "--lazy", blobs], check=True)
        wait_until(failing.is_healthy, "it has saved them")
