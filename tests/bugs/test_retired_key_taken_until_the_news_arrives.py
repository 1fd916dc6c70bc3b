"""A replica that missed a retirement does not take the retired key for its sibling, whomever it can reach."""

from deployment import Deployment
from open_bugs import open_bug, promised, within
from tiny import Network


@open_bug("retired-key-taken-until-the-news-arrives")
def test_a_replica_that_reaches_nobody_else_refuses_a_retired_key(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        _, retired, returning = federation.centers["area-1"]
        federation.kill(retired, returning)
        program.succeed("retire", federation.center_folder("area-1"), 1)
        federation.kill(*federation.replicas)
        earlier = len(federation.log(returning))

        federation.start([returning, retired])
        is_taken = within(30, lambda: "event=connected peer=area-1/1" in federation.log(returning)[earlier:])
        promised(not is_taken, "it takes the retired key for its sibling")
