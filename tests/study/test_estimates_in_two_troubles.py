"""Estimates come, with no operator's action, when more than one thing goes wrong."""

import os
import re
import signal
import time

import pytest
from open_bugs import within
from steps import publish

from harness.federation import now, split


@pytest.fixture(scope="module")
def four_centers(program, tmp_path_factory):
    folder = tmp_path_factory.mktemp("four")
    sizes = "--areas 4 --buses 240 --ties 10 --contingencies 24 --snapshots 4"
    program.succeed("synth", folder, *sizes.split())
    return folder


def estimates_at(replica, snapshot):
    answer = replica.call("GET", f"/v1/studies?snapshot={snapshot}")
    return answer.json()["studies"] if answer.status == 200 else []


def all_estimate(replicas, snapshot, absent):
    def has_one(replica):
        return any((each["state"], each["absent"]) == ("done", absent) for each in estimates_at(replica, snapshot))

    return within(45, lambda: all(map(has_one, replicas)))


def submit(federation, replicas, snapshot, number):
    for replica in replicas:
        replica.submit(snapshot, now(), federation.snapshot_files(number)[replica.center])


def test_after_a_regional_power_cut_the_rest_estimate_and_status_says_what_to_do(program, four_centers, tmp_path):
    """In two centers, one machine stops a cycle early and another stays dead. All four lose their power."""
    with split(program, four_centers, tmp_path, "--deadline", 8).running() as federation:
        publish(federation, 1)
        centers = list(federation.centers.values())
        early, dead = ([center[index] for center in centers[2:]] for index in (0, 2))
        for replica in early:
            federation.kill(replica)
        assert federation.publish(2, federation.snapshot_files(2), federation.one_per_center(1)).solution
        time.sleep(2)  # The equivalents are saved just after a solution.
        for replica in federation.replicas:
            federation.kill(replica)
        federation.start([replica for replica in federation.replicas if replica not in dead])
        sound = federation.one_per_center()[:2]
        assert within(60, lambda: all(replica.is_healthy() for replica in sound))
        submit(federation, sound, 3, 3)
        assert all_estimate(sound, 3, ["area-3", "area-4"])

        for center in centers[2:]:
            said = program.run("status", tmp_path, "--center", center[0].center)
            assert re.search(f"waits for {center[0].center}/2.*`tieline recover`", said.stdout + said.stderr), said
            assert not center[1].is_healthy()


def test_an_id_far_too_high_costs_no_estimate_while_a_center_is_down(program, four_centers, tmp_path):
    with split(program, four_centers, tmp_path, "--replicas", 1, "--deadline", 8).running() as federation:
        publish(federation, 1)
        *present, down = federation.replicas
        federation.kill(down)
        submit(federation, present[:1], 10**9, 2)
        submit(federation, present, 2, 2)
        assert all_estimate(present, 2, ["area-4"])
        assert all_estimate(present[:1], 10**9, ["area-2", "area-3", "area-4"])
        submit(federation, present, 3, 3)
        assert all_estimate(present, 3, ["area-4"])
        assert within(20, lambda: present[0].get("/v1/constraints?limit=0")["snapshot"] == 3)


@pytest.mark.parametrize("wrong", range(3))
def test_every_estimate_ends_beside_a_paused_center_and_impossible_readings(program, four_centers, tmp_path, wrong):
    with split(program, four_centers, tmp_path, "--replicas", 1, "--deadline", 8).running() as federation:
        publish(federation, 1)
        *present, paused = federation.replicas
        suspect, files = present[wrong], federation.snapshot_files(2)
        heavy = re.sub(r"(?<=,qd,)\S+", lambda load: str(200 * float(load[0])), files[suspect.center].decode())
        os.kill(paused.pid, signal.SIGSTOP)
        for replica in present:
            replica.submit(2, now(), heavy.encode() if replica is suspect else files[replica.center])

        def has_ended(replica):
            states = [each["state"] for each in estimates_at(replica, 2)]
            return states and "pending" not in states

        assert all_estimate([each for each in present if each is not suspect], 2, [suspect.center, paused.center])
        assert within(20, lambda: all(map(has_ended, present)))
        os.kill(paused.pid, signal.SIGCONT)
