"""A center grows when its history takes long to copy."""

import shutil

from amendments import approve, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment
from open_bugs import promised, within
from tiny import Network

from harness.replica import PATIENCE_S, wait_until


def serves_as_one_of_five(replica):
    """It restarts its work to adopt the amendment."""
    try:
        return replica.call("GET", "/v1/status").json().get("revision") == 1 and replica.is_healthy()
    except OSError:
        return False


def test_four_of_five_serve_before_the_history_is_copied(program, tmp_path):
    """The copying takes as long as the archives are out of reach."""
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        first, dead, last = federation.centers["area-1"]
        for snapshot in range(1, 11):
            federation.must_publish(snapshot)
        archives = [tmp_path / f"archive-{each.replica}" for each in (first, last)]
        for replica, archive in zip((first, last), archives, strict=True):
            wait_until(lambda replica=replica: replica.call("GET", "/v1/health?synced=true").status == 200, "synced")
            program.succeed("archive", "--config", replica.settings, archive, "--keep", 1)
        stored = {path.name for archive in archives for path in archive.glob("blobs/*/*")}
        cards, draft, addresses = write_cards(federation), tmp_path / "next.toml", free_addresses()
        for index in (3, 4):
            program.succeed("place", federation.center_folder("area-1"), index, next(addresses))
        program.succeed(*draft_command(federation, cards, draft))
        assert within(PATIENCE_S, lambda: approve(federation, "area-1", draft).returncode == 0)
        new = [federation.pack("area-1", index, tmp_path / f"machine-{index}") for index in (3, 4)]
        for replica in new:
            shutil.copy(draft, replica.folder.parents[1] / "federation.toml")
        federation.replicas += new

        federation.kill(dead)
        for archive in archives:
            archive.rename(archive.with_suffix(".away"))
        federation.start(new)
        assert approve(federation, "area-2", draft).returncode == 0

        has_majority = within(PATIENCE_S, lambda: serves_as_one_of_five(first))
        promised(has_majority, "the center has no majority until its whole history is copied")
        federation.must_publish(11)
        assert not any(each.is_healthy() for each in new)

        for archive in archives:
            archive.with_suffix(".away").rename(archive)
        for replica in new:
            wait_until(replica.is_healthy, "the history is on a majority")
        assert {path.name for each in new for path in each.blobs()} >= stored
