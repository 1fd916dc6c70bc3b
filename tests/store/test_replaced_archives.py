"""Archives are lost or given up, and their links removed as the manual says."""

import shutil

import pytest
from deployment import Deployment
from open_bugs import promised, within
from studying import HEADER, counted
from tiny import Line, Network

from harness.federation import now
from harness.replica import wait_until


def archive(program, replica, folder):
    program.succeed("archive", "--config", replica.settings, folder / f"archive-{replica.replica}", "--keep", 1)


def give_up_archive(replica):
    link = replica.settings.with_suffix(".archive")
    shutil.rmtree(link.resolve())
    link.unlink()


def holds(program, replica, snapshot, *options):
    return program.run("verify", "--config", replica.settings, snapshot, *options).returncode == 0


def test_a_replica_without_its_archive_is_healthy_only_with_its_history(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        center = federation.centers["area-1"]
        for snapshot in (1, 2):
            federation.must_publish(snapshot)
        wait_until(lambda: all(holds(program, each, 1) and holds(program, each, 2) for each in center), "all hold both")
        for replica in center:
            archive(program, replica, tmp_path)

        for replica in center:
            give_up_archive(replica)
            wait_until(replica.is_healthy, "the next disk may be replaced")

        promised(any(holds(program, each, 1) for each in center), "a solution is lost, though each was healthy in turn")


def test_a_backup_has_the_archived_solutions_that_are_served(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)
    replica = federation.replicas[0]
    replica.settings.write_text(f"{replica.settings.read_text()}[retention]\nsolution_gb = 0.000005\n")
    with federation.running():
        for snapshot in range(1, 5):
            federation.must_publish(snapshot)
        wait_until(lambda: holds(program, replica, 4), "the records are on disk")
        archive(program, replica, tmp_path)
        for snapshot in range(5, 30):
            federation.must_publish(snapshot)
        within(20, lambda: not holds(program, replica, 5))

        is_served = replica.call("GET", "/v1/solutions/1/area").status == 200
        program.succeed("backup", "--config", replica.settings, tmp_path / "backup")
        is_in_backup = holds(program, replica, 1, "--data", tmp_path / "backup")
        promised(is_in_backup or not is_served, "a whole backup lacks a solution that its replica serves")


def submit_other_readings(federation, snapshot):
    """So that its detail is not the first one's."""
    measured_at = now()
    for replica, rows in zip(federation.one_per_center(), ["", "bus,2,pd,77\n"], strict=True):
        body = f"{HEADER}{rows}end,,,\n".encode()
        replica.succeed("PUT", f"/v1/snapshots/{snapshot}?measured_at={measured_at}&partial=true", body)


def sync(replica):
    wait_until(lambda: replica.call("GET", "/v1/health?synced=true").status == 200, "its records are on disk")


@pytest.mark.parametrize("replaced", [False, True], ids=["given up at once", "made anew at once"])
def test_no_change_of_an_archive_is_too_quick_for_health(program, tmp_path, replaced):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        replica = federation.centers["area-1"][0]
        for snapshot in (1, 2):
            federation.must_publish(snapshot)
        wait_until(lambda: holds(program, replica, 1) and holds(program, replica, 2), "it holds both")
        for _ in range(3):
            sync(replica)
            archive(program, replica, tmp_path)
            stored = {path.name for path in tmp_path.glob("archive-0/blobs/*/*")}
            if replaced:
                wait_until(replica.is_healthy, "it has seen its archive")
            give_up_archive(replica)
            if replaced:
                archive(program, replica, tmp_path)
            wait_until(replica.is_healthy, "the next disk may be replaced")
            assert {path.name for path in (*replica.blobs(), *tmp_path.glob("archive-0/blobs/*/*"))} >= stored


@pytest.fixture
def outvoted(program, tmp_path):
    """The first replica has archived solution 1 and made a backup. Its siblings have let that solution expire."""
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        replica, *siblings = federation.centers["area-1"]
        for snapshot in (1, 2):
            federation.must_publish(snapshot)
        wait_until(lambda: holds(program, replica, 1) and holds(program, replica, 2), "it holds both")
        sync(replica)
        archive(program, replica, tmp_path)
        for sibling in siblings:
            wait_until(lambda sibling=sibling: holds(program, sibling, 1), "it holds the first")
            federation.kill(sibling)
            sibling.settings.write_text(f"{sibling.settings.read_text()}[retention]\nsolution_hours = 0.0001\n")
            federation.restart([sibling])
        wait_until(lambda: not any(holds(program, each, 1) for each in siblings), "a majority have erased it")

        program.succeed("backup", "--config", replica.settings, tmp_path / "backup")
        yield federation


def test_a_backup_has_what_only_its_own_archive_has_saved_from_expiry(program, outvoted, tmp_path):
    assert holds(program, outvoted.replicas[0], 1, "--data", tmp_path / "backup")


def test_a_restore_brings_back_what_only_the_archive_had(program, outvoted, tmp_path):
    replica = outvoted.replicas[0]
    replica.get("/v1/solutions/1/area")
    outvoted.wipe(replica)
    give_up_archive(replica)
    program.succeed("restore", "--config", replica.settings, tmp_path / "backup")
    outvoted.restart([replica])
    answer = replica.call("GET", "/v1/solutions/1/area")
    promised(answer.status == 200, f"a solution that was served and backed up gets {answer.status}")

    program.succeed("backup", "--config", replica.settings, tmp_path / "next-backup")
    assert holds(program, replica, 1, "--data", tmp_path / "next-backup")
    restored = {path.name for path in replica.blobs()}
    archive(program, replica, tmp_path)
    assert {path.name for path in replica.blobs()} < restored
    assert replica.call("GET", "/v1/solutions/1/area").status == 200


@pytest.mark.parametrize("in_reach", [True, False], ids=["expired in reach", "expired out of reach"])
def test_expired_detail_outlasts_the_replacement_of_every_archive_in_turn(program, tmp_path, in_reach):
    network = Network(lines=[Line(), Line()], outages=["branch-1"])
    with Deployment(program, network.write(tmp_path / "study"), tmp_path).running() as federation:
        center = federation.centers["area-1"]
        federation.must_publish(1)
        key = center[0].get("/v1/solutions/1/contingencies?status=solved")["contingencies"][0]["key"]
        submit_other_readings(federation, 2)
        wait_until(lambda: all(holds(program, each, 1) and holds(program, each, 2) for each in center), "all hold both")
        for replica in center:
            sync(replica)
            archive(program, replica, tmp_path / "share")
            replica.settings.write_text(f"{replica.settings.read_text()}[retention]\ndetail_hours = 0.0001\n")
        stored = {path.name for path in tmp_path.glob("share/archive-0/blobs/*/*")}
        share = (tmp_path / "share").rename(tmp_path / ("share" if in_reach else "unmounted"))
        federation.kill(*center)
        federation.restart(center)
        wait_until(lambda: all(counted(each, "blob_collected") for each in center), "the detail has expired")
        share.rename(tmp_path / "share")
        promised(within(30, lambda: all(counted(each, "blob_spared") for each in center)), "nobody looks after it")

        for replica in center:
            give_up_archive(replica)
            wait_until(replica.is_healthy, "the next disk may be replaced")
            assert {path.name for path in replica.blobs()} >= stored
        assert center[0].get(f"/v1/solutions/1/area?contingency={key}")["buses"]
