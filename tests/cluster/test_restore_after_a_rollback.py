"""The last release restores this program's backup, which has detail that had expired in an archive."""

import shutil

import pytest
from deployment import Deployment
from open_bugs import open_bug, promised
from studying import counted
from test_upgrade import install
from test_upgrade_from_release import released  # noqa: F401

from harness.replica import wait_until


def verdict_of(replica):
    """Nothing while it may yet catch up."""
    try:
        health = replica.call("GET", "/v1/health")
    except OSError:
        return None
    if health.status == 200:
        return "healthy"
    return "damaged" if b"a stored file is damaged here" in health.body else None


@pytest.mark.parametrize(
    "restorer",
    ["this program", pytest.param("the last release", marks=open_bug("restore-after-a-rollback-needs-every-sibling"))],
)
def test_it_can_start_while_a_sibling_is_down(program, released, study, tmp_path, restorer):  # noqa: F811
    federation = Deployment(released, study, tmp_path)
    center = replica, _, last = federation.centers["area-1"]
    with federation.running():
        install(federation, replica, program)
        for snapshot in (1, 2):
            federation.publish(snapshot, federation.snapshot_files(snapshot))
        archive = "archive", "--config", replica.settings, tmp_path / "archive", "--keep", 1
        wait_until(lambda: "Moved 1 " in program.succeed(*archive), "the first is archived")
        for each in center:
            each.settings.write_text(f"{each.settings.read_text()}[retention]\ndetail_hours = 0.0001\n")
            install(federation, each, program)
        wait_until(lambda: counted(replica, "blob_spared"), "the detail has expired")
        archived = {blob.name for blob in tmp_path.glob("archive/blobs/*/*")}
        wait_until(lambda: archived - {blob.name for each in center[1:] for blob in each.blobs()}, "no sibling has it")
        program.succeed("backup", "--config", replica.settings, tmp_path / "backup")

        for each in center:
            install(federation, each, released)
        federation.wipe(replica)
        shutil.rmtree(tmp_path / "archive")
        replica.settings.with_suffix(".archive").unlink()
        tool = program if restorer == "this program" else released
        tool.succeed("restore", "--config", replica.settings, tmp_path / "backup")
        federation.restart([replica])
        federation.await_in_step("area-1")

        federation.kill(replica, last)
        federation.start([replica])
        verdicts = set()
        wait_until(lambda: verdicts.add(verdict_of(replica)) or any(verdicts), "it serves, or says that it cannot")
        promised("damaged" not in verdicts, "it waits for its dead sibling, for a file that has expired")
