"""After `retire`, no replica takes the old key."""

from deployment import Deployment
from open_bugs import open_bug, promised, within
from tiny import Network


@open_bug("retirement-never-reaches-a-replica")
def test_a_replica_among_others_who_missed_it_refuses_a_retired_key(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        told, retired, returning = federation.centers["area-1"]
        absent = [replica for replica in federation.replicas if replica is not told]
        federation.kill(*absent)
        program.succeed("retire", federation.center_folder("area-1"), retired.replica)
        federation.kill(told)
        earlier = len(federation.log(returning))

        federation.start(absent)
        assert within(60, lambda: "event=connected peer=area-2" in federation.log(returning)[earlier:])
        taken = within(20, lambda: "event=connected peer=area-1/1" in federation.log(returning)[earlier:])
        promised(not taken, "the retired key was taken for a sibling")
