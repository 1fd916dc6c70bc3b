"""What a machine's own full queue has dropped is not taken to be under way for ever."""

import time

from namespaces import in_namespaces
from open_bugs import promised, within
from wide_area import WideArea


@in_namespaces
def test_a_replica_whose_queue_overflowed_takes_its_link_for_idle_again(program, study, tmp_path):
    """It measures its routes only while the link is idle, and sends long messages only while that is not full."""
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
