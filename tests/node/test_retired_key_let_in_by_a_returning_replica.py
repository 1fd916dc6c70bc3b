"""A replica that missed a retirement must learn of it from any peer that knows."""

import time

from deployment import Deployment
from open_bugs import promised, within

from harness.replica import wait_until

SPREAD_S = 3
"""For a notice to reach every peer."""


def test_a_returning_replica_keeps_no_connection_with_a_retired_key(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        told, retired, returning = federation.centers["area-1"]
        federation.kill(retired, returning)
        program.succeed("retire", federation.center_folder("area-1"), 1)
        time.sleep(SPREAD_S)
        told.pause()
        earlier = len(federation.log(returning))

        def is_connected(peer):
            log, name = federation.log(returning)[earlier:], f"peer={peer.center}/{peer.replica}"
            return log.count(f"event=connected {name}") > log.count(f"event=disconnected {name}")

        federation.start([returning])
        wait_until(lambda: all(map(is_connected, federation.replicas[3:])), "it has reached the other centers")
        federation.start([retired])
        if within(15, lambda: is_connected(retired)):
            promised(within(SPREAD_S, lambda: not is_connected(retired)), "it takes the retired key for its sibling")
