"""A replica whose disk has room, but refuses writes, must not pass for one that its center can rely on."""

import subprocess
from pathlib import Path

from namespaces import in_namespaces
from open_bugs import within
from test_files_on_one_disk import deploy
from test_replaced_archives import submit_other_readings, sync

from harness.federation import now
from harness.replica import wait_until


def is_failing(replica):
    health = replica.call("GET", "/v1/health")
    return health.status == 503 and "refuses writes" in health.json()["message"]


def submit_a_load(replica, snapshot, measured_at):
    readings = f"table,element,field,value\nbus,1,pd,{snapshot}\nend,,,\n".encode()
    return replica.call("PUT", f"/v1/snapshots/{snapshot}?measured_at={measured_at}&partial=true", readings)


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


@in_namespaces
def test_it_is_healthy_once_mended_though_no_sibling_has_what_was_refused(program, tmp_path):
    with deploy(program, tmp_path, "--replicas", 1).running() as federation:
        replica, measured_at = federation.replicas[0], now()
        federation.must_publish(1)
        sync(replica)
        blobs = Path(replica.data_dir) / "blobs"
        subprocess.run(["mount", "--bind", "-o", "ro", blobs, blobs], check=True)
        for snapshot in (2, 3):
            assert submit_a_load(replica, snapshot, measured_at).status == 507
        wait_until(lambda: is_failing(replica), "its health names the disk")

        subprocess.run(["umount", "--lazy", blobs], check=True)
        assert within(30, replica.is_healthy), replica.call("GET", "/v1/health").body
        assert {submit_a_load(replica, snapshot, measured_at).status // 100 for snapshot in (2, 3)} == {2}
