"""P4. Past its deadline a snapshot is marked incomplete, also at a center that is cut off."""

from namespaces import in_namespaces
from open_bugs import open_bug, promised, within
from wide_area import WideArea

DEADLINE_S = 6


@open_bug("cut-off-center-stays-pending", is_race=True)
@in_namespaces
def test_a_center_that_loses_a_replica_as_it_is_cut_off_refuses_at_the_deadline(program, study, tmp_path):
    """The bug is spared if the replica happens to be excused already, for having been slow."""
    with WideArea(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        first, _, third = center = federation.centers["area-1"]
        federation.submit(1, [first])
        assert within(30, lambda: not any(replica.get("/v1/status")["excused"] for replica in center))
        federation.part(center, federation.others(*center))
        federation.kill(third)

        outcome = first.get(f"/v1/snapshots/1?wait={DEADLINE_S + 6}")
        promised(outcome["state"] == "incomplete", outcome)
