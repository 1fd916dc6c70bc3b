"""A refusal stands, and names the centers at fault."""

import os
import time
from contextlib import contextmanager

import pytest
from cut_off_center import answer_past_the_deadline
from deployment import Deployment, synth, with_rows
from namespaces import in_namespaces
from open_bugs import promised, within
from shims import build_shim
from tiny import Bus, Line, Network
from wide_area import WideArea

from harness.case import REFERENCE
from harness.federation import now
from harness.replica import wait_until


@in_namespaces
def test_a_center_that_loses_a_replica_as_it_is_cut_off_does_not_say_pending(program, study, tmp_path):
    """A replica that cannot know the outcome of an overdue snapshot says so."""
    answer = answer_past_the_deadline(program, study, tmp_path)
    promised(answer.get("state") == "incomplete" or "cannot know its outcome" in answer.get("message", ""), answer)


def state_at(replica):
    return replica.call("GET", "/v1/snapshots/1").json().get("state")


@pytest.mark.parametrize("submitter", ["area-1", "area-2"])
def test_before_the_ledger_has_decided(program, tmp_path, submitter):
    """A snapshot that a center has refused alone stays incomplete there, also after a restart."""
    deadline_s = 4
    study = Network().write(tmp_path / "study")
    with Deployment(program, study, tmp_path, "--deadline", deadline_s).running() as federation:
        center, away = federation.centers.values()
        wait_until(lambda: not any(each.get("/v1/status")["excused"] for each in center), "all are in step")
        federation.submit(1, federation.centers[submitter][:1])
        wait_until(lambda: any(map(state_at, center)), "the center has heard of it")
        federation.kill(*away)
        for replica in center:
            wait_until(lambda replica=replica: state_at(replica) == "incomplete", "it has refused")
        # The mark is told to the client before the news of it is synced. A later write waits for both.
        center[0].load_model(center[0].model().replace("\t1.1\t0.9", "\t1.2\t0.9"))

        federation.kill(*center)
        federation.start(federation.replicas)
        wait_until(center[0].is_healthy, "it is healthy")
        answer = center[0].call("GET", "/v1/snapshots/1")
        promised(answer.status == 503 or answer.json().get("state") == "incomplete", answer)


# Once a center has shown a snapshot as incomplete, none of its replicas calls it pending.

SLOW_DISK = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void* bytes, size_t count, off64_t offset) {
  if (access(getenv("SLOW_WHILE"), F_OK) == 0) {
    usleep(50000);
  }
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
"""


@contextmanager
def two_centers(program, tmp_path):
    deadline_s = 4
    study = Network().write(tmp_path / "study")
    with Deployment(program, study, tmp_path, "--deadline", deadline_s).running() as federation:
        yield federation, *federation.centers.values()


def test_at_a_sibling_of_the_replica_that_refused(program, tmp_path):
    """The sibling hears of the snapshot a little later, so that its deadline is later too."""
    with two_centers(program, tmp_path) as (federation, center, away):
        federation.await_in_step("area-1")
        center[2].pause()
        federation.submit(1, away[:1])
        time.sleep(0.7)
        center[2].resume()
        wait_until(lambda: all(map(state_at, center)), "all have heard of it")
        federation.kill(*away)
        wait_until(lambda: "incomplete" in map(state_at, center), "one has refused")
        promised(not within(1, lambda: "pending" in map(state_at, center)), "a sibling calls it pending")


def test_after_a_crash_of_the_center_just_then(program, tmp_path):
    """Slow disks widen the moment between the answer and the write."""
    with two_centers(program, tmp_path) as (federation, center, away):
        slow = tmp_path / "slow"
        shimmed = os.environ | {"LD_PRELOAD": str(build_shim(SLOW_DISK, tmp_path)), "SLOW_WHILE": str(slow)}
        for replica in center:
            federation.kill(replica)
            federation.restart([replica], shimmed)
        federation.await_in_step("area-1")
        federation.submit(1, center[:1])
        federation.await_in_step("area-1")
        federation.kill(*away)
        slow.touch()
        assert within(30, lambda: "incomplete" in map(state_at, center))
        federation.kill(*center)

        federation.start(federation.replicas)
        assert within(30, center[0].is_healthy)
        promised(state_at(center[0]) != "pending", "it is pending again")


@in_namespaces
def test_a_center_that_was_cut_off_with_an_early_submission_is_the_one_named(program, study, tmp_path):
    """P4. A refusal lists the center that was away, and not those that submitted as soon as they could."""
    deadline_s = 4
    with WideArea(program, study, tmp_path, "--replicas", 1, "--deadline", deadline_s).running() as federation:
        *healthy, away = federation.replicas
        federation.part([away], healthy)
        federation.submit(1, [away])
        time.sleep(deadline_s + 2)
        federation.submit(1, healthy)
        federation.part([], [])

        outcome = healthy[0].outcome(1)
        assert outcome["state"] == "incomplete", outcome
        promised(outcome["missing_areas"] == [away.center], outcome)


def test_an_absent_center_is_named_after_a_power_cut_across_the_deadline(program, study, tmp_path):
    """A refusal names the center that was away throughout, whatever happened to the others."""
    deadline_s = 12
    with Deployment(program, study, tmp_path, "--deadline", deadline_s).running() as federation:
        federation.kill(*federation.centers["area-3"])
        present = [*federation.centers["area-1"], *federation.centers["area-2"]]
        federation.submit(1, federation.one_per_center()[:2])
        time.sleep(1)
        federation.kill(*present)
        time.sleep(deadline_s)
        federation.restart(present)

        outcome = present[0].outcome(1)
        assert outcome["state"] == "incomplete"
        promised((outcome["reason"], outcome["missing_areas"]) == ("unreachable", ["area-3"]), outcome)


def test_it_restarts_just_before_they_wake(program, tmp_path):
    """Centers that return from a pause do not get one blamed that was up at the deadline, and had submitted."""
    deadline_s = 4
    study = synth(program, tmp_path, "--areas 3 --buses 90 --ties 6 --contingencies 3")
    with Deployment(program, study, tmp_path, "--deadline", deadline_s).running() as federation:
        center = federation.centers["area-1"]
        others = [each for each in federation.replicas if each not in center]
        snapshot = federation.publish_first() + 1
        federation.await_in_step("area-1")
        federation.submit(snapshot, federation.one_per_center()[:2])
        time.sleep(0.4)
        for replica in others:
            replica.pause()
        assert center[0].outcome(snapshot)["state"] == "incomplete"
        federation.kill(*center)
        federation.start(center)
        time.sleep(2)
        for replica in others:
            replica.resume()
        outcome = others[0].outcome(snapshot)
        promised("area-1" not in outcome["missing_areas"], outcome)


BR_X = 3


def mistype_a_reactance(branches):
    branches[0][BR_X] = "10"


@pytest.mark.parametrize("has_published", [True, False])
def test_a_refusal_points_at_a_mistyped_reactance(program, tmp_path, has_published):
    """A suspect's own answer says where to look."""
    network = Network([Bus(1, REFERENCE), Bus(2), Bus(2, pd=100)], lines=[Line(), Line(2, 3)])
    with Deployment(program, network.write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        if has_published:
            federation.must_publish(1)
        neighbour, culprit = federation.replicas
        version = culprit.load_model(with_rows(culprit.model(), "branch", mistype_a_reactance))
        neighbour.submit(2, now(), federation.readings("area-1"))
        culprit.submit(2, now(), federation.readings("area-2"), f"&model_version={version}")

        outcome = culprit.outcome(2)
        assert outcome["reason"] == "diverged", outcome
        promised({2, 3} & set(outcome["where_to_look"]["buses"]), outcome)


@in_namespaces
def test_a_center_that_loses_a_replica_as_it_is_cut_off_claims_no_outcome(program, study, tmp_path):
    """The others may have published."""
    answer = answer_past_the_deadline(program, study, tmp_path)
    assert (answer.get("state"), answer.get("error")) == (None, "unavailable"), answer
