# New clients got 400 on failing over to a replica of 0.7.0

`new-clients-fail-over-to-an-old-replica`. A model tester of the services saw it once.

**How it showed.** A rank or ID that an upgraded replica had given was an unknown parameter to its sibling.

**Cause.** The clients judged the whole center by the replica that they had asked first.

**Fix.** A replica that refuses the parameter gets that one try without it. A withdrawal now names its token without a
majority too, from the replica's own list, and counts as done only once a majority has given the list.

**Test.** `tests/cluster/test_new_clients_beside_old_replicas.py` and `tests/api/test_delayed_and_lost_calls.py`.
