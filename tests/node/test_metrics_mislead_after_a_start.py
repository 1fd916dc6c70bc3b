"""After a start the metrics give the ledger's state, and count no outcome of the past."""

from deployment import Deployment
from open_bugs import promised


def test_a_restarted_replica_gives_the_latest_solution(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.must_publish(7)
        federation.must_publish(8)
        federation.kill(replica)
        federation.restart([replica])
        federation.kill(replica)  # It has now surely synced them.
        federation.restart([replica])
        promised(replica.metric("latest_published_snapshot") == 8, "the metric lacks the latest solution")


def test_an_emptied_replica_counts_no_old_outcome(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", 3).running() as federation:
        replica = federation.replicas[0]
        refused = federation.publish_first() + 1
        assert federation.decide(refused, [replica])["state"] == "incomplete"
        assert replica.metric("snapshots_incomplete_total") >= 1
        federation.wipe(replica)
        federation.restart([replica])
        counts = [replica.metric(f"snapshots_{state}_total") for state in ("published", "incomplete")]
        promised(counts == [0, 0], f"it counts {counts}, which raises the alert for a refusal again")
