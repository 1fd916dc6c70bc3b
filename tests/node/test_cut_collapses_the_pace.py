"""What is sent again to peers that are cut off does not slow what goes to the others."""

import time

from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea

#: The pace begins above this, and falls to a fiftieth of it if the cut is taken for an overflow.
LEAST_BYTES_PER_S = 2e6


@in_namespaces
def test_a_replica_keeps_its_pace_while_its_messages_are_swallowed(program, tmp_path):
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
