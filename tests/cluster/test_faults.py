"""Replicas and centers that stop, and come back."""

import shutil

import pytest
from steps import check, publish, told

from harness.checker import Assessment
from harness.federation import now, split


@pytest.fixture
def federation(program, study, tmp_path):
    with split(program, study, tmp_path, "--deadline", 10).running() as started:
        yield started


def test_snapshots_publish_with_one_replica_of_every_center_killed(federation, study):
    before = told(publish(federation, 1, through=federation.one_per_center(0)))
    for replica in federation.one_per_center(0):
        federation.kill(replica)
    assert told(Assessment(federation.one_per_center(1), 1)) == before
    for number in (2, 3, 4):
        check(publish(federation, number, number, federation.one_per_center(1 + number % 2)), study, number, sample=9)


def test_a_replica_that_comes_back_empty_reads_what_it_missed(federation, study):
    first = told(publish(federation, 1))
    lost = federation.one_per_center(2)
    for replica in lost:
        federation.kill(replica)
        shutil.rmtree(replica.data_dir)
    second = told(publish(federation, 2, 2, federation.one_per_center(0)))
    federation.restart(lost)
    assert [replica.get("/v1/solutions/latest")["solution"]["snapshot"] for replica in lost] == [2, 2, 2]
    assert [told(Assessment(lost, snapshot)) for snapshot in (1, 2)] == [first, second]
    check(publish(federation, 3, 3, lost), study, 3, sample=9)


def test_a_stopped_center_is_named_and_the_previous_solution_stays(federation, study):
    first = publish(federation, 1)
    for replica in federation.centers["area-2"]:
        federation.kill(replica)
    others = [replica for replica in federation.one_per_center() if replica.center != "area-2"]
    federation.publish(2, federation.snapshot_files(2), others)
    for replica in others:
        outcome = replica.outcome(2)
        assert (outcome["state"], outcome["missing_areas"]) == ("incomplete", ["area-2"])
        assert outcome["reason"] == "unreachable"
        assert replica.call("GET", "/v1/solutions/2").status == 404
        assert replica.get("/v1/solutions/latest")["solution"] == first.solution

    federation.restart(federation.centers["area-2"])
    check(publish(federation, 3, 3), study, 3, sample=6)
    assert {replica.outcome(2)["state"] for replica in federation.replicas} == {"incomplete"}


def test_a_replica_without_its_siblings_confirms_nothing_and_is_not_sure_of_latest(federation):
    alone, *siblings = federation.centers["area-1"]
    first = publish(federation, 1, through=federation.one_per_center(0))
    for replica in siblings:
        federation.kill(replica)
    assert alone.call("GET", "/v1/solutions/latest").status == 503
    assert alone.get("/v1/solutions/latest?allow_stale=true")["solution"] == first.solution
    assert alone.get("/v1/solutions/1")["solution"] == first.solution
    path = f"/v1/snapshots/2?measured_at={now()}"
    assert alone.call("PUT", path, federation.snapshot_files(2)["area-1"]).status == 503


def test_every_solution_reads_back_unchanged_after_down_and_up(federation, study):
    before = [told(publish(federation, number, number)) for number in (1, 2, 3)]
    stopped = list(federation.replicas)
    federation.down()
    assert not any(replica.is_running() for replica in stopped)
    federation.up()
    for turn in range(3):
        assert [told(Assessment(federation.one_per_center(turn), number)) for number in (1, 2, 3)] == before
    check(Assessment(federation.one_per_center(), 2), study, 2, sample=9)
    check(publish(federation, 4, 4), study, 4, sample=9)
