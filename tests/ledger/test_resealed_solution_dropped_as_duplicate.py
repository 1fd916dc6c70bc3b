"""A sealed solution is published as soon as the records ahead of it are decided."""

import time

from deployment import with_rows
from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea

from harness.federation import now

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
