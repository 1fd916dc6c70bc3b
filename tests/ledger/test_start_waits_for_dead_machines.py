"""A minority of each center may be lost.

No cure is known that keeps P6: docs/internals/replication.md, "Cold start", shows that these disks could also have
gone back.
"""

from deployment import Deployment
from open_bugs import open_bug, promised, within


@open_bug("start-waits-for-dead-machines")
def test_a_federation_serves_after_a_blackout_that_one_machine_of_each_center_did_not_survive(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    for replica in federation.replicas:
        replica.set("grace_s", 1)
    with federation.running():
        federation.must_publish(1)
        federation.kill(*federation.replicas)
        survivors = [replica for replica in federation.replicas if replica.replica != 2]
        federation.start(survivors)
        promised(within(15, lambda: all(replica.is_healthy() for replica in survivors)), "two of each three wait")
