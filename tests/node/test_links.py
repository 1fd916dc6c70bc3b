"""Connections between replicas, on links that are cut or that change."""

import itertools
import threading
import time

from delay import Delay
from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised, within
from wide_area import WideArea, limit_rate

from harness.federation import now
from harness.replica import at_once

DEADLINE_S = 10
QUIET_BYTES_S = 100_000


def is_quiet(federation):
    before = at_once(federation.replicas, federation.received_bytes)
    time.sleep(1)
    after = at_once(federation.replicas, federation.received_bytes)
    return all(end - start < QUIET_BYTES_S for end, start in zip(after, before, strict=True))


def try_snapshot(federation, snapshot):
    """With a stuck connection, any step may fail."""
    measured_at = now()

    def submit_and_wait(replica):
        if replica.try_submit(snapshot, measured_at, federation.readings(replica.center), DEADLINE_S) == 200:
            replica.call("GET", f"/v1/snapshots/{snapshot}?wait={DEADLINE_S + 5}")

    at_once(federation.one_per_center(), submit_and_wait)


@in_namespaces
def test_links_fall_quiet_after_the_short_route_has_returned_in_mid_solve(program, tmp_path):
    # For the replicas to find that their peers are far.
    """Nothing is sent while nothing is undecided, however the route has changed."""
    notice_s = 6
    study = synth(program, tmp_path, "--areas 3 --buses 1500 --ties 120 --contingencies 900")
    federation, snapshots = WideArea(program, study, tmp_path, "--deadline", DEADLINE_S), itertools.count(1)
    route = Delay()

    def take_route(round_trip_s, mbit_s):
        route.round_trip_s = round_trip_s
        limit_rate("detour", mbit_s)

    with federation.running():
        for return_s in (1.5, 2.5, 2, 3, 1.8):
            take_route(0.04, 10)
            time.sleep(notice_s)
            threading.Timer(return_s, take_route, (0, 10_000)).start()
            until_s = time.monotonic() + return_s + 2
            while time.monotonic() < until_s:
                try_snapshot(federation, next(snapshots))
            promised(any(is_quiet(federation) for _ in range(15)), "15 s after the last snapshot, a link is still busy")


#: The pace begins above this, and falls to a fiftieth of it if the cut is taken for an overflow.
LEAST_BYTES_PER_S = 2e6


@in_namespaces
def test_a_replica_keeps_its_pace_while_its_messages_are_swallowed(program, tmp_path):
    """What is sent again to peers that are cut off does not slow what goes to the others."""
    study = synth(program, tmp_path, "--areas 8 --buses 240 --ties 40 --contingencies 8")
    federation = WideArea(program, study, tmp_path, "--replicas", 1)
    federation.set_apart(0.1)
    with federation.running():
        replica, neighbour, *others = federation.replicas
        federation.must_publish(1)
        federation.part([replica], others)
        for snapshot in range(2, 80):
            federation.submit(snapshot, [replica])
        time.sleep(3)
        pace = federation.pace_bytes_per_s(replica, neighbour)
        promised(pace > LEAST_BYTES_PER_S, f"it sends at {pace} bytes a second")


@in_namespaces
def test_a_replica_whose_queue_overflowed_takes_its_link_for_idle_again(program, study, tmp_path):
    """What a machine's own full queue has dropped is not taken to be under way for ever.

    It measures its routes only while the link is idle, and sends long messages only while that is not full.
    """
    with WideArea(program, study, tmp_path, "--replicas", 1).running() as federation:
        replica, *others = federation.replicas
        federation.must_publish(1)
        for snapshot in range(2, 40):
            federation.submit(snapshot, [replica])
        with federation.full_queue(replica):
            time.sleep(1.5)
        federation.submit(40, [replica, *others])
        assert replica.outcome(40)["state"] == "published"

        federation.set_apart(0.04)
        promised(within(25, lambda: "route_is_far" in federation.log(replica)), "it never finds its link idle")


@in_namespaces
def test_snapshots_take_their_usual_time_when_a_common_second_site_loses_one_center(program, tmp_path):
    """While the majorities of all centers reach each other, a cut costs no time.

    A snapshot takes as long as the machine's load lets it. So the usual time is that of an uncut twin, just before.
    """
    notice_s = 10  # For every replica to know of the cut.
    sizes = "--areas 8 --buses 800 --ties 48 --contingencies 400 --collapse-share 0.02 --multi-element-share 0.2"
    study = synth(program, tmp_path, sizes)
    twin = WideArea(program, study, tmp_path / "twin")
    federation = WideArea(program, study, tmp_path, beside=twin)
    federation.set_apart(0.04)

    def seconds(timed, snapshot):
        began_s = time.monotonic()
        timed.must_publish(snapshot, timed.one_per_center(1))
        return time.monotonic() - began_s

    def in_turn(*snapshots):
        return [(seconds(twin, snapshot), seconds(federation, snapshot)) for snapshot in snapshots]

    with twin.running(), federation.running():
        in_turn(1, 2, 3)
        federation.part(federation.one_per_center(0), federation.centers["area-1"][1:])
        time.sleep(notice_s)
        times_s = in_turn(4, 5, 6)
        slowdown = sorted(cut_s / usual_s for usual_s, cut_s in times_s)[1]
        promised(slowdown < 2.5, f"seconds for each snapshot without the cut, and with it: {times_s}")
