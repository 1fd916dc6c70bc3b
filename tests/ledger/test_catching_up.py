"""Replicas that are behind the ledger, or that start without their peers."""

import time

from deployment import Deployment, synth, with_rows
from namespaces import in_namespaces
from open_bugs import promised, within
from wide_area import WideArea

from harness.federation import now

CATCH_UP_S = 90


@in_namespaces
def test_two_replicas_catch_up_from_a_sibling_on_a_slow_link(program, tmp_path):
    """Replicas catch up within 90 s if the bytes that they lack can cross their links in a third of that."""
    study = synth(program, tmp_path, "--areas 2 --buses 3000 --ties 120 --contingencies 3000")
    with WideArea(program, study, tmp_path, "--deadline", 100).running() as federation:
        emptied, sound, behind = federation.centers["area-1"]
        federation.kill(behind)
        federation.must_publish(1, federation.one_per_center(1))

        # Nearly all of it is one blob, which then takes about 15 s.
        lacking_mbit = 2 * 8e-6 * sum(path.stat().st_size for path in sound.blobs())
        federation.limit_link(sound, lacking_mbit / (CATCH_UP_S / 3))
        federation.wipe(emptied)
        federation.start([emptied, behind])
        promised(federation.is_healthy_within(CATCH_UP_S), f"{lacking_mbit:.0f} Mbit have not been copied in time")


SNAPSHOTS, CROSSING_S, MOST_COPIES = 300, 10, 3


@in_namespaces
def test_an_empty_replica_receives_little_more_on_a_slow_link_than_on_a_fast_one(program, tmp_path):
    """A replica that is far behind fetches the ledger about once, however slow its link."""
    study = synth(program, tmp_path, "--areas 3 --buses 90 --ties 30 --contingencies 3")
    federation = WideArea(program, study, tmp_path)
    federation.keep_data_in_memory()
    with federation.running():
        replica = federation.replicas[0]

        def bytes_to_catch_up(most):
            federation.wipe(replica)
            before = federation.received_bytes(replica)
            federation.start([replica])
            is_over = within(90, lambda: federation.received_bytes(replica) - before > most or replica.is_healthy())
            return federation.received_bytes(replica) - before if is_over else float("inf")

        for snapshot in range(1, SNAPSHOTS + 1):
            federation.must_publish(snapshot)
        needed = bytes_to_catch_up(float("inf"))
        assert replica.is_healthy()

        federation.limit_link(replica, 8e-6 * needed / CROSSING_S)
        received = bytes_to_catch_up(MOST_COPIES * needed)
        promised(received <= MOST_COPIES * needed, f"it needs {needed} bytes, and has received {received}")


DEADLINE_S = 400
"""So long that no other combiner steps in."""
RECORDS_AHEAD, IDLE_S = 60, 10
SHUNT_MW = 4


def with_shunt(model, shunt_mw):
    def edit(buses):
        buses[0][SHUNT_MW] = str(shunt_mw)

    return with_rows(model, "bus", edit)


@in_namespaces
def test_the_ledger_does_not_stand_idle_after_a_center_has_sealed_again(program, study, tmp_path):
    """A sealed solution is published as soon as the records ahead of it are decided."""
    federation = WideArea(program, study, tmp_path, "--deadline", DEADLINE_S)
    federation.set_apart(0.08)
    with federation.running():
        federation.must_publish(1)
        combiner, _, last = federation.one_per_center()
        snapshot = next(each for each in range(2, 1000) if federation.in_order(each)[0] is combiner)
        federation.submit(snapshot, federation.one_per_center()[:2], measured_at := now())
        for number in range(1, RECORDS_AHEAD + 1):
            combiner.load_model(with_shunt(combiner.model(), number / 100))
        federation.submit(snapshot, [last], measured_at)

        # A center that recovers without one of its replicas voids its seal, and seals again.
        time.sleep(2.5)
        _, restarted, dead = federation.centers["area-2"]
        federation.kill(restarted, dead)
        federation.restart([restarted])

        position = None
        while position != (position := combiner.position()):
            outcome = combiner.get(f"/v1/snapshots/{snapshot}?wait={IDLE_S}")
        promised(outcome["state"] == "published", f"the ledger has stood idle for {IDLE_S} s, with {outcome}")


def test_a_start_waits_for_the_dead_machine_of_each_center_and_then_has_lost_nothing(program, study, tmp_path):
    """These disks could also have gone back. See docs/internals/replication.md, "Cold start"."""
    federation = Deployment(program, study, tmp_path)
    for replica in federation.replicas:
        replica.set("grace_s", 1)
    with federation.running():
        federation.must_publish(1)
        federation.kill(*federation.replicas)
        survivors = [replica for replica in federation.replicas if replica.replica != 2]
        federation.start(survivors)
        assert not within(15, lambda: any(replica.is_healthy() for replica in survivors))
        assert {replica.call("GET", "/v1/solutions/latest").status for replica in survivors} == {503}

        federation.start([replica for replica in federation.replicas if replica.replica == 2])
        assert federation.is_healthy_within(120)
        assert survivors[0].get("/v1/solutions/latest")["solution"]["snapshot"] == 1
