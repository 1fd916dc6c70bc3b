"""A replica whose data folder is emptied copies it from its siblings, also if nobody has stopped it first."""

import shutil
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

import pytest
from deployment import Deployment
from open_bugs import promised, within

from harness.replica import wait_until


@pytest.fixture
def federation(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as started:
        started.must_publish(1)
        yield started


def names(replica):
    return {blob.name for blob in replica.blobs()}


def runs_anew(federation, replica):
    return "event=ready" in federation.log(replica).partition("event=restarting")[2]


def has_refilled(federation):
    replica, sibling, _ = federation.centers["area-1"]
    replica.hang_up()
    return replica.is_healthy() and names(replica) >= names(sibling) > set()


@pytest.mark.parametrize("removed", ["*", "rows.db-wal", "lock", "format"])
def test_it_restarts_and_refills_with_no_call(federation, removed):
    replica = federation.replicas[0]
    replica.pause()
    wait_until(replica.is_paused, "it has stopped")
    for entry in list(Path(replica.data_dir).glob(removed)):
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    replica.resume()
    promised(within(20, lambda: "event=restarting" in federation.log(replica)), "it has not noticed")
    assert within(60, lambda: runs_anew(federation, replica) and has_refilled(federation))
    federation.must_publish(2)


def test_it_makes_its_folders_for_blobs_anew(federation, tmp_path):
    replica = federation.replicas[0]
    Path(replica.data_dir, "blobs").rename(tmp_path / "elsewhere")
    with suppress(OSError, HTTPException):  # Its restart may break the connection.
        assert replica.get("/v1/solutions/1/area")
    promised(within(60, lambda: has_refilled(federation)), "it copies nothing back")
    assert replica.get("/v1/solutions/1/area")
