# A refusal forgets the first center to return

Open. Found by a model tester of the core.

Two centers of three were down past the deadline. The third refused alone and named both, and then its replicas
restarted. One of the two returned first, and the ledger's refusal named only the other. 0.7.0 has it too.

No witness is left, so `is_away_unwitnessed` names the center that is still silent. `keep_the_reason_told` adds those
that were down only if nobody is named yet.

The test is in `tests/round/test_refusals_after_staggered_returns.py`.
