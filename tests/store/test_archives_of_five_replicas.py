"""Retention in a center of five, whose archives end in three places."""

from deployment import Deployment
from namespaces import in_namespaces
from open_bugs import promised, within
from tiny import Network

from harness.replica import wait_until

ENDS = (130, 130, 260)
LAST = 263


@in_namespaces
def test_five_replicas_erase_a_solution_that_is_in_no_archive_and_past_every_limit(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 5)
    federation.keep_data_in_memory()
    with federation.running():
        center = federation.centers["area-1"]
        for snapshot in range(1, LAST + 1):
            federation.must_publish(snapshot)
        wait_until(lambda: len({len(each.blobs()) for each in center}) == 1, "all hold the same")
        for replica, end in zip(center[2:], ENDS, strict=True):
            replica.get("/v1/health?synced=true")
            archive = tmp_path / f"archive-{replica.replica}"
            program.succeed("archive", "--config", replica.settings, archive, "--keep", LAST - end)
        for replica in center:
            federation.kill(replica)
            replica.settings.write_text(f"{replica.settings.read_text()}[retention]\nsolution_hours = 0.0001\n")
            federation.restart([replica])

        verify = ("verify", "--config", center[0].settings, LAST - 1)
        promised(within(25, lambda: "expired" in program.run(*verify).stderr), "it is never erased")
