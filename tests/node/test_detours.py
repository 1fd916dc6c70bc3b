"""Two centers that have lost the route between them go round it through a third."""

import os
import re
import signal
import socket
import time

import pytest
from deployment import synth
from namespaces import in_namespaces
from open_bugs import within
from studying import ask, counted, outcome
from wide_area import WideArea

SIZES = "--areas 4 --buses 400 --ties 16 --contingencies 40"


@in_namespaces
def test_snapshots_publish_while_a_route_is_lost_and_the_first_to_carry_them_fails(program, tmp_path):
    with WideArea(program, synth(program, tmp_path, SIZES), tmp_path, "--deadline", 60).running() as federation:
        one, other, *thirds = federation.centers.values()
        federation.must_publish(1)
        federation.part(one, other)
        federation.must_publish(2)
        assert within(30, lambda: all(counted(each, "detour_taken") >= len(other) for each in one))
        federation.kill(*(center[0] for center in thirds))
        federation.must_publish(3, federation.one_per_center(1))
        assert within(
            30, lambda: all(each.metric("connected_peers") == len(federation.replicas) - 3 for each in one + other)
        )


@in_namespaces
def test_a_study_waits_for_the_detour(program, tmp_path):
    with WideArea(program, synth(program, tmp_path, SIZES), tmp_path, "--deadline", 60).running() as federation:
        one, other, *_ = federation.centers.values()
        federation.must_publish(1)
        federation.part(one, other)
        end = outcome(one[0], ask(one[0], snapshot=1))
        assert end["state"] == "done", end


@in_namespaces
def test_a_healed_route_takes_the_detours_place(program, tmp_path):
    study = synth(program, tmp_path, SIZES)
    with WideArea(program, study, tmp_path, "--deadline", 60, "--replicas", 1).running() as federation:
        one, other, *_ = federation.replicas
        federation.must_publish(1)
        federation.part([one], [other])
        federation.must_publish(2)
        connected = federation.log(one).count("event=connected peer=area-2/0")
        federation.part([], [])
        assert within(30, lambda: federation.log(one).count("event=connected peer=area-2/0") > connected)
        federation.must_publish(3)


@in_namespaces
def test_a_ticket_that_was_never_given_opens_no_tunnel(program, tmp_path):
    with WideArea(program, synth(program, tmp_path, SIZES), tmp_path, "--replicas", 1).running() as federation:
        host, http_port = federation.replicas[2].url.removeprefix("https://").split(":")
        with socket.create_connection((host, int(http_port) - 1), timeout=30) as caller:
            caller.sendall(b"T" + bytes(16))
            assert caller.recv(1) == b""
        federation.must_publish(1)


@pytest.mark.parametrize("is_sent_by_the_dialler", [True, False])
@in_namespaces
def test_a_detour_stands_before_the_kernel_gives_the_route_up(program, tmp_path, is_sent_by_the_dialler):
    """The kernel ends a cut connection after five seconds. A detour that comes first is logged first."""
    study = synth(program, tmp_path, SIZES)
    with WideArea(program, study, tmp_path, "--deadline", 60, "--replicas", 1).running() as federation:
        dialler, listener, *_ = federation.replicas
        federation.must_publish(1)
        time.sleep(1.5)  # A third vouches only for connections that have lasted.
        federation.part([dialler], [listener])
        sender = dialler if is_sent_by_the_dialler else listener
        assert outcome(sender, ask(sender, snapshot=1))["state"] == "done"
        events = re.findall(r"event=(detour|disconnected) peer=area-2/0", federation.log(dialler))
        assert events[0] == "detour", events


@in_namespaces
def test_a_paused_peer_gets_no_detour(program, tmp_path):
    study = synth(program, tmp_path, SIZES)
    with WideArea(program, study, tmp_path, "--deadline", 60).running() as federation:
        federation.must_publish(1)
        time.sleep(1.5)
        paused = federation.centers["area-2"][2]
        os.kill(paused.pid, signal.SIGSTOP)
        try:
            federation.must_publish(2, federation.one_per_center(0))
            time.sleep(2)
        finally:
            os.kill(paused.pid, signal.SIGCONT)
        federation.must_publish(3)
        assert not any(counted(each, "detour_taken") for each in federation.replicas)


@in_namespaces
def test_a_detour_leaves_a_paused_carrier_but_not_for_a_paused_peer(program, tmp_path):
    """A silent connection is closed after 15 s or more. A detour that comes first is logged first."""
    study = synth(program, tmp_path, SIZES)
    with WideArea(program, study, tmp_path, "--deadline", 60, "--replicas", 1).running() as federation:
        dialler, listener, *_ = federation.replicas
        federation.must_publish(1)
        federation.part([dialler], [listener])
        federation.must_publish(2)

        def carriers():
            return re.findall(r"event=detour peer=area-2/0 through=(\S+)/0", federation.log(dialler))

        before = carriers()
        listener.pause()
        time.sleep(2)
        listener.resume()
        federation.must_publish(3)
        assert carriers() == before

        (carrier,) = federation.centers[before[-1]]
        carrier.pause()
        assert within(30, lambda: carriers()[-1] != carrier.center)
        assert f"event=disconnected peer={carrier.center}/0" not in federation.log(dialler)
        carrier.resume()
        federation.must_publish(4)
