# Moving one of two replicas stops a federation of two centers

> Open. The documented steps take the ledger's quorum away before the amendment is approved.

Found by a model tester of the operator's tools.

**How it showed.** Two centers had two replicas each. One replica was stopped, placed at another address, and started
there with the draft. `place` and `federate` accepted that, but no `approve` was recorded, and `recover` found nothing to
do. The old replica could not return, since the new one had retired its key. Release 0.7.0 does the same. With three
centers the move works. But there the new replica cannot start last: its center's `approve` fails for want of an audit
entry, and is not held.

**Way out.** Start the old machine with the new `keys/`. The approvals are then recorded, and it exits at the adoption.

**Cause.** A quorum of two centers needs a majority of both, which for this center is both replicas. The moved replica
votes only under the new charter, whose approvals need that quorum under the old one.

**Test.** `tests/cli/test_moving_one_of_two_replicas.py`.
