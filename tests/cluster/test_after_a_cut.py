"""Reads at a replica that is cut off from its siblings, and at the moment that ends."""

import time
from concurrent.futures import ThreadPoolExecutor

import isolated

from history import machines
from history.crowd import await_health
from history.machines import Machine

SURE_OF_NONE, UNSURE = 404, 503
# Just after one of TCP's repeats, after the connection was given up, and at two points of an attempt to dial.
CUTS_S = (3.3, 5.5, 7.2, 9.4)


def read_latest(machine: Machine) -> int:
    return machine.node._exchange("GET", "/v1/solutions/latest", None, 10)[0]


def cut_and_heal(everyone: list[Machine]) -> None:
    assert not await_health([machine.node for machine in everyone])
    # One that dials both its siblings, one that dials one of them, and one that is only dialled.
    victims = everyone[::4]
    assert [victim.node.replica for victim in victims] == [0, 1, 2]
    with ThreadPoolExecutor(len(victims)) as pool:
        for cut_s in CUTS_S:
            machines.cut(pair for one in victims for other in everyone for pair in ((one, other), (other, one)))
            healing_s = time.monotonic() + cut_s
            assert list(pool.map(read_latest, victims)) == [UNSURE] * 3
            time.sleep(healing_s - time.monotonic())
            machines.cut([])
            assert list(pool.map(read_latest, victims)) == [SURE_OF_NONE] * 3, f"after a cut of {cut_s} s"

    for machine in everyone:
        if machine not in victims:
            machine.kill()
    time.sleep(2)
    for victim in victims:
        asked_s = time.monotonic()
        assert read_latest(victim) == UNSURE
        assert time.monotonic() - asked_s < 1.5, "siblings that are known to have stopped are not waited for"


def test_the_first_read_after_a_cut_is_answered(program, study, tmp_path):
    isolated.play(cut_and_heal, program.path, study, tmp_path, replicas=3)
