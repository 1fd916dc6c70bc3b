"""Detail has expired in an archive, which is given up once the replica is back at the last release."""

import shutil

import pytest
from deployment import Deployment
from open_bugs import open_bug, promised, within
from studying import counted
from test_upgrade import install
from test_upgrade_from_release import released  # noqa: F401

from harness.replica import wait_until


@pytest.mark.parametrize("goes_back", [False, pytest.param(True, marks=open_bug("rollback-misses-expired-detail"))])
def test_it_is_called_expired(program, released, study, tmp_path, goes_back):  # noqa: F811
    federation = Deployment(released, study, tmp_path)
    replica = federation.replicas[0]
    with federation.running():
        install(federation, replica, program)
        for snapshot in (1, 2):
            federation.publish(snapshot, federation.snapshot_files(snapshot))
        key = replica.get("/v1/solutions/1/contingencies?status=solved")["contingencies"][0]["key"]
        archive = "archive", "--config", replica.settings, tmp_path / "archive", "--keep", 1
        wait_until(lambda: "Moved 1 " in program.succeed(*archive), "the first is archived")
        for each in federation.centers["area-1"]:
            each.settings.write_text(f"{each.settings.read_text()}[retention]\ndetail_hours = 0.0001\n")
            install(federation, each, program)
        wait_until(lambda: counted(replica, "blob_spared"), "the detail has expired")
        # A sibling may have removed the file before its restart, so its counters do not tell.
        archived = {file.name for file in tmp_path.glob("archive/blobs/*/*")}
        for sibling in federation.centers["area-1"][1:]:
            wait_until(lambda each=sibling: archived - {file.name for file in each.blobs()}, "it has lost its copy")
        federation.publish(3, federation.snapshot_files(3))

        federation.kill(replica)
        shutil.rmtree(tmp_path / "archive")
        replica.settings.with_suffix(".archive").unlink()
        install(federation, replica, released if goes_back else program)
        path = f"/v1/solutions/1/area?contingency={key}"
        promised(within(5 if goes_back else 60, lambda: replica.call("GET", path).status == 410), "it gets no 410")
