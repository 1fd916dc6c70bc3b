"""Old solutions move to another disk, and are read from there as before."""

import os
import re
import shutil
import signal
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from steps import publish, told

from harness.checker import Assessment
from harness.federation import split
from harness.replica import wait_until

FAILURE, BAD_INPUT = 1, 2
PER_SNAPSHOT = 5
SHARED = 2
"""The model and the roster of outages."""
ALL = SHARED + 4 * PER_SNAPSHOT


@pytest.fixture
def federation(program, study, tmp_path):
    with split(program, study, tmp_path / "federation").running() as started:
        yield started


@pytest.fixture
def solutions(federation):
    published = [publish(federation, number, number) for number in (1, 2, 3, 4)]
    wait_until(lambda: all(len(blobs(each.data_dir)) == ALL for each in federation.replicas), "all have every blob")
    # A replica that starts has the decisions on its disk, where `archive` looks, before it is healthy.
    for replica in federation.centers["area-1"]:
        federation.kill(replica)
        federation.restart([replica])
    return published


def blobs(folder):
    return {path.name: path for path in Path(folder).glob("blobs/*/*")}


def settings(replica):
    return "--config", replica.command[-1]


def archive_of(federation, replica):
    return federation.folder.parent / f"archive-{replica.replica}"


def archive(federation, replica, keep=1):
    return federation.program.succeed("archive", *settings(replica), archive_of(federation, replica), "--keep", keep)


def everything(assessment):
    return told(assessment), [area["buses"] for area in assessment.areas_after(assessment.solved()[0])]


def metric(replica, name):
    text = replica.succeed("GET", "/metrics").body.decode()
    return sum(map(float, re.findall(rf"^tieline_\S*{name}\S* (\S+)$", text, re.M)))


def test_what_has_moved_is_served_verified_and_backed_up(program, federation, solutions, tmp_path):
    before = [everything(each) for each in solutions]
    center = federation.centers["area-1"]
    for replica in center:
        assert "Moved 3 snapshots" in archive(federation, replica)
        assert "Moved 0 snapshots" in archive(federation, replica)
        assert len(blobs(replica.data_dir)) == SHARED + PER_SNAPSHOT
        assert archive_of(federation, replica).stat().st_mode & 0o077 == 0
    for replica in center:
        federation.kill(replica)
    federation.restart(center)

    assert [everything(Assessment(federation.one_per_center(), number)) for number in (1, 2, 3, 4)] == before
    assert [metric(replica, "blob_damaged") + metric(replica, "blob_from_sibling") for replica in center] == [0] * 3
    program.succeed("backup", *settings(center[0]), tmp_path / "backup")
    assert len(blobs(tmp_path / "backup")) == ALL
    for data in (), ("--data", archive_of(federation, center[0])), ("--data", tmp_path / "backup"):
        assert "solved outages meet them" in program.succeed("verify", *settings(center[0]), 1, *data)


@pytest.mark.parametrize("restored", [False, True])
def test_a_new_disk_is_not_filled_with_what_the_archive_has(program, federation, solutions, tmp_path, restored):
    replica = federation.replicas[0]
    archive(federation, replica)
    program.succeed("backup", *settings(replica), tmp_path / "backup")
    federation.kill(replica)
    shutil.rmtree(replica.data_dir)
    if restored:
        program.succeed("restore", *settings(replica), tmp_path / "backup")
    federation.restart([replica])
    program.succeed("backup", *settings(replica), tmp_path / "whole again")
    assert told(Assessment(federation.one_per_center(), 1)) == told(solutions[0])
    assert len(blobs(replica.data_dir).keys() - blobs(archive_of(federation, replica)).keys()) == PER_SNAPSHOT
    assert len(blobs(replica.data_dir)) <= SHARED + PER_SNAPSHOT


def test_an_archive_out_of_reach_is_reported_and_not_copied_back(program, federation, solutions, tmp_path):
    replica = federation.replicas[0]
    folder = archive_of(federation, replica)
    archive(federation, replica)
    folder.rename(tmp_path / "unmounted")
    folder.mkdir()
    federation.kill(replica)
    federation.restart([replica])

    wait_until(lambda: metric(replica, "archive_out_of_reach") == 1, "the metric says so")
    assert "archive is out of reach" in program.succeed("status", federation.folder / "centers/area-1")
    assert told(Assessment(federation.one_per_center(), 1)) == told(solutions[0])
    assert (metric(replica, "blob_damaged"), len(blobs(replica.data_dir))) == (0, SHARED + PER_SNAPSHOT)
    for path in blobs(replica.data_dir).values():
        path.write_bytes(b"damaged")
    federation.kill(replica)
    federation.restart([replica])
    wait_until(lambda: len(blobs(replica.data_dir)) == SHARED + PER_SNAPSHOT, "its own damage is still repaired")
    refused = program.run("archive", *settings(replica), folder)
    assert (refused.returncode, "out of reach" in refused.stderr) == (BAD_INPUT, True)
    assert program.run("backup", *settings(replica), tmp_path / "backup").returncode == FAILURE

    moved = program.run("archive", *settings(replica), tmp_path / "unmounted")
    assert (moved.returncode, "same file system" in moved.stderr) == (0, True), moved
    wait_until(lambda: metric(replica, "archive_out_of_reach") == 0, "it follows the archive to its new place")


def test_an_archive_that_hangs_holds_up_no_solution(federation, solutions):
    replica = federation.replicas[0]
    archive(federation, replica)
    for name, path in blobs(archive_of(federation, replica)).items():
        if name not in blobs(replica.data_dir):
            # Opening it never returns, as on a network share whose server is gone. The name is never absent meanwhile.
            os.mkfifo(pipe := federation.folder / "pipe")
            pipe.replace(path)
    try:
        with ThreadPoolExecutor() as pool:
            read = pool.map(lambda number: replica.get(f"/v1/solutions/{number}")["solution"], (1, 2, 3))
            publish(federation, 5, 4, through=federation.one_per_center())
            assert list(read) == [each.solution for each in solutions[:3]]
        assert metric(replica, "blob_damaged") == 0
        os.kill(replica.pid, signal.SIGTERM)
        wait_until(lambda: not replica.is_running(), "it has stopped")
    finally:
        federation.kill(replica)


def test_a_damaged_copy_is_fetched_from_a_sibling_and_archived_again(program, federation, solutions):
    replica = federation.replicas[0]
    folder = archive_of(federation, replica)
    archive(federation, replica)
    for path in blobs(folder).values():
        path.write_bytes(path.read_bytes()[:-1])
    federation.kill(replica)
    federation.restart([replica])
    wait_until(lambda: len(blobs(replica.data_dir)) == ALL, "it has copied them again")
    program.succeed("backup", *settings(replica), folder.with_name("whole"))
    archive(federation, replica)
    for number in 1, 2, 3:
        program.succeed("verify", *settings(replica), number, "--data", folder)


@pytest.mark.parametrize("restored", [False, True])
def test_a_new_disk_keeps_the_model_and_roster_beside_its_archive(program, federation, solutions, tmp_path, restored):
    replica = federation.replicas[0]
    archive(federation, replica)
    staying = blobs(replica.data_dir).keys()
    program.succeed("backup", *settings(replica), tmp_path / "backup")
    federation.kill(replica)
    shutil.rmtree(replica.data_dir)
    if restored:
        program.succeed("restore", *settings(replica), tmp_path / "backup")
    else:
        federation.restart([replica])
    wait_until(lambda: blobs(replica.data_dir).keys() == staying, "it has all that the newest solution needs")


def test_an_archive_that_is_given_up_is_copied_back_without_a_restart(federation, solutions):
    replica = federation.replicas[0]
    archive(federation, replica)
    Path(replica.command[-1]).with_suffix(".archive").unlink()
    wait_until(lambda: len(blobs(replica.data_dir)) == ALL, "it has copied them again")


def test_an_archive_keeps_the_ledger_and_records_that_the_replica_lacks(program, federation, solutions, tmp_path):
    replica = federation.replicas[0]
    folder = archive_of(federation, replica)
    program.succeed("backup", *settings(replica), tmp_path / "older")
    publish(federation, 5, 1, through=federation.one_per_center())
    publish(federation, 6, 2, through=federation.one_per_center())
    federation.kill(replica)
    federation.restart([replica])
    archive(federation, replica)
    federation.kill(replica)

    with closing(sqlite3.connect(Path(replica.data_dir) / "rows.db")) as database, database:
        database.execute("DELETE FROM rows WHERE key >= ? AND key < ?", (b"vault/r/", b"vault/r0"))
    archive(federation, replica)
    program.succeed("verify", *settings(replica), 5, "--data", folder)

    shutil.rmtree(replica.data_dir)
    program.succeed("restore", *settings(replica), tmp_path / "older")
    refused = program.run("archive", *settings(replica), folder)
    assert (refused.returncode, "once it has caught up" in refused.stderr) == (FAILURE, True), refused
    program.succeed("verify", *settings(replica), 5, "--data", folder)


def test_a_folder_that_will_not_do_is_refused(program, federation, solutions, tmp_path):
    replica, sibling, _ = federation.centers["area-1"]
    archive(federation, sibling)
    cases = [
        (replica, archive_of(federation, sibling), "is the archive of area-1/1"),
        (replica, federation.folder, "neither empty nor an archive"),
        (replica, Path(replica.data_dir) / "old", "lies inside"),
        (sibling, tmp_path / "second", "has only one"),
    ]
    for who, folder, cause in cases:
        result = program.run("archive", *settings(who), folder, "--keep", 1)
        assert (result.returncode, cause in result.stderr) == (BAD_INPUT, True), result
    assert len(blobs(replica.data_dir)) == ALL


def test_archiving_that_is_killed_again_and_again_under_load_loses_nothing(program, federation, tmp_path):
    center = federation.centers["area-1"]
    with ThreadPoolExecutor(1) as pool:
        publishing = pool.submit(lambda: [publish(federation, number, 1 + number % 4) for number in range(1, 41)])
        turn = 0
        while not publishing.done():
            turn += 1
            replica = center[turn % 3]
            command = program.path, "archive", *settings(replica), archive_of(federation, replica), "--keep", "1"
            with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
                try:
                    assert process.wait(0.005 * (turn % 40)) == 0
                except subprocess.TimeoutExpired:
                    process.kill()
    for replica in center:
        archive(federation, replica)
        program.succeed("backup", *settings(replica), tmp_path / f"whole-{replica.replica}")
        assert len(blobs(replica.data_dir)) < len(blobs(archive_of(federation, replica)))
        assert metric(replica, "blob_damaged") == 0
    for number, solution in enumerate(publishing.result(), 1):
        assert told(Assessment(federation.one_per_center(number), number)) == told(solution)
