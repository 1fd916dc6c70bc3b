"""The combiner, and a replica of every other center, stop at moments spread over a snapshot's life."""

import hashlib
import os
import signal
import threading

import pytest
from steps import check, publish

from harness.federation import split

MOMENTS = 8


def first_in_order(replicas, snapshot):
    """By the rendezvous hash that chooses the combiner."""

    def weight(replica):
        return hashlib.sha256(f"{snapshot} {replica.center.removeprefix('area-')} {replica.replica}".encode()).digest()

    return min(replicas, key=weight)


def combined_by_the_first(federation, outcome):
    first = first_in_order(federation.replicas, outcome["snapshot"])
    return outcome["combiner"] == {"center": first.center, "replica": first.replica}


def send(victims, number):
    for replica in victims:
        os.kill(replica.pid, number)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_every_snapshot_publishes_and_is_right(program, study, tmp_path, fault):
    with split(program, study, tmp_path).running() as federation:
        usual = [federation.publish(snapshot, federation.snapshot_files(1)) for snapshot in (1, 2, 3)]
        assert any(combined_by_the_first(federation, each.outcome) for each in usual)
        usual_s = min(each.latency_s for each in usual)
        replaced = 0
        for moment in range(MOMENTS):
            snapshot, number = 4 + moment, 1 + moment % 4
            victims = [first_in_order(replicas, snapshot) for replicas in federation.centers.values()]
            others = [federation.centers[victim.center][victim.replica - 1] for victim in victims]
            strike = threading.Timer(usual_s * moment / MOMENTS, send, (victims, fault))
            strike.start()
            assessment = publish(federation, snapshot, number, others)
            strike.join()
            check(assessment, study, number, sample=3)
            replaced += not combined_by_the_first(federation, others[0].outcome(snapshot))
            if fault == signal.SIGSTOP:
                send(victims, signal.SIGCONT)
            else:
                for victim in victims:
                    federation.kill(victim)
                federation.restart(victims)
        assert replaced > 0
