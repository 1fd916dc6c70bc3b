"""Retention goes on wherever the siblings' archives end."""

from deployment import Deployment
from open_bugs import promised, within
from tiny import Network

from harness.replica import wait_until

APART = 130
LAST = 2 * APART + 3


def is_erased(program, replica, snapshot):
    """A read could be answered from memory."""
    return "expired" in program.run("verify", "--config", replica.settings, snapshot).stderr


def test_a_solution_in_no_archive_is_erased_once_it_is_past_every_limit(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        center = federation.centers["area-1"]
        for snapshot in range(1, LAST + 1):
            federation.must_publish(snapshot)
        wait_until(lambda: len({len(each.blobs()) for each in center}) == 1, "all hold the same")
        for replica in center[1:]:
            wait_until(lambda replica=replica: replica.call("GET", "/v1/health?synced=true").status == 200, "synced")
            archive, kept = tmp_path / f"archive-{replica.replica}", LAST - APART * replica.replica
            program.succeed("archive", "--config", replica.settings, archive, "--keep", kept)
        for replica in center:
            federation.kill(replica)
            replica.settings.write_text(f"{replica.settings.read_text()}[retention]\nsolution_hours = 0.0001\n")
            federation.restart([replica])

        promised(within(20, lambda: is_erased(program, center[0], LAST - 1)), "nothing is erased")
