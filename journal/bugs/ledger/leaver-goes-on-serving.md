# A center that had left went on serving

`leaver-goes-on-serving`, found by a model tester of the operator's tools.

A leaver's replicas keep running, since they may be the only ones that can tell the others of the amendment. They also
kept answering reads, which ask only for a healthy store. With one replica, `latest` was an old solution, not marked stale.

A run whose charter is replaced now answers no read, and its 503 says whether its center has left. A member's reads
get that 503 too, in the 250 ms before its next run begins.

A leaver that was down at the adoption has [a file of its own](leaver-that-was-down-goes-on-serving.md).

Test: `test_a_center_that_has_left_serves_nothing` in `tests/cluster/test_charter_file.py`.
