"""A sibling's archive that is mounted in the place of a replica's own is not a further copy."""

import shutil
from pathlib import Path

import pytest
from deployment import Deployment
from open_bugs import promised, within

from harness.replica import wait_until


@pytest.fixture
def federation(program, study, tmp_path):
    """The first solution of area-1 is in its three archives alone."""
    with Deployment(program, study, tmp_path).running() as started:
        started.must_publish(1)
        started.must_publish(2)
        center = started.centers["area-1"]
        wait_until(lambda: len({frozenset(names(each.data_dir)) for each in center}) == 1, "all have every blob")
        for replica in center:
            started.kill(replica)
            started.restart([replica])  # It then has the decisions on its disk, where `archive` looks.
            moved = program.succeed("archive", "--config", replica.settings, mount_of(started, replica), "--keep", 1)
            assert "Moved 1 snapshots" in moved
        yield started


def names(folder):
    return {path.name for path in Path(folder).glob("blobs/*/*")}


def mount_of(federation, replica):
    return federation.folder.with_name(f"archive-{replica.replica}")


def mount_in_its_place(federation, replica, folder):
    mount = mount_of(federation, replica)
    mount.rename(mount.with_suffix(".unmounted"))
    mount.symlink_to(folder)


@pytest.mark.parametrize("restored", [False, True])
def test_machines_that_are_lost_one_at_a_time_lose_no_solution(program, federation, tmp_path, restored):
    *replaced, last = federation.centers["area-1"]
    area = last.get("/v1/solutions/1/area")["buses"]
    archived = names(mount_of(federation, last))
    for replica in replaced:
        backup = tmp_path / f"backup-{replica.replica}"
        program.succeed("backup", "--config", replica.settings, backup)
        federation.wipe(replica)
        mount_in_its_place(federation, replica, mount_of(federation, last))
        if restored:
            program.succeed("restore", "--config", replica.settings, backup)
        federation.restart([replica])
        promised(within(30, lambda own=replica.data_dir: names(own) >= archived), "it has no copy of its own")
    federation.wipe(last)
    shutil.rmtree(mount_of(federation, last))
    assert replaced[0].get("/v1/solutions/1/area")["buses"] == area


def test_archives_that_change_places_are_reported_and_still_read(federation):
    center = federation.centers["area-1"]
    for replica, next_one in zip(center, [*center[1:], center[0]], strict=True):
        mount_in_its_place(federation, replica, mount_of(federation, next_one).with_suffix(".unmounted"))

    def is_reported(replica):
        alert = b"\ntieline_archive_out_of_reach 1" in replica.succeed("GET", "/metrics").body
        return alert and "event=foreign_archive" in federation.log(replica)

    promised(within(30, lambda: all(map(is_reported, center))), "nothing tells of it")
    assert all(replica.get("/v1/solutions/1/area")["buses"] for replica in center)
