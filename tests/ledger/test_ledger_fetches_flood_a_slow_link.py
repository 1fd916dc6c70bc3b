"""A replica that is far behind fetches the ledger about once, however slow its link."""

from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised, within
from wide_area import WideArea

SNAPSHOTS, CROSSING_S, MOST_COPIES = 300, 10, 3


@in_namespaces
def test_an_empty_replica_receives_little_more_on_a_slow_link_than_on_a_fast_one(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 90 --ties 30 --contingencies 3")
    federation = WideArea(program, study, tmp_path)
    federation.keep_data_in_memory()
    with federation.running():
        replica = federation.replicas[0]

        def bytes_to_catch_up(most):
            federation.wipe(replica)
            before = federation.received_bytes(replica)
            federation.start([replica])
            is_over = within(90, lambda: federation.received_bytes(replica) - before > most or replica.is_healthy())
            return federation.received_bytes(replica) - before if is_over else float("inf")

        for snapshot in range(1, SNAPSHOTS + 1):
            federation.must_publish(snapshot)
        needed = bytes_to_catch_up(float("inf"))
        assert replica.is_healthy()

        federation.limit_link(replica, 8e-6 * needed / CROSSING_S)
        received = bytes_to_catch_up(MOST_COPIES * needed)
        promised(received <= MOST_COPIES * needed, f"it needs {needed} bytes, and has received {received}")
