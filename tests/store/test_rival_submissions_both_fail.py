"""Of two contents for one ID, one is taken and the other gets 409, also while a minority is down."""

from deployment import Deployment
from open_bugs import promised
from rivals import race

from harness.federation import now


def test_one_of_two_rivals_is_taken_while_the_third_replica_is_down(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        first, _, third = federation.centers["area-1"]
        federation.kill(third)
        for snapshot in range(1, 11):
            statuses = race(federation, snapshot, now(), 20)
            promised(sorted(statuses) == [200, 409], f"the rivals were told {statuses}")
            federation.submit(snapshot, federation.one_per_center()[1:])
            promised(first.outcome(snapshot)["state"] == "published", f"snapshot {snapshot} was refused")
