# Moving one of two replicas stops a federation of two centers

> The documented steps took the ledger's quorum away before the amendment is approved.

Found by a model tester of the operator's tools.

**How it showed.** Two centers had two replicas each. One replica was stopped, placed at another address, and started
there with the draft. `place` and `federate` accepted that, but no `approve` was recorded, and `recover` found nothing to
do. The old replica could not return, since the new one had retired its key. Release 0.7.0 does the same. With three
centers the move works. But there the new replica cannot start last: its center's `approve` fails for want of an audit
entry, and is not held.

**Way out.** Start the old machine with the new `keys/`. The approvals are then recorded, and it exits at the adoption.

**Cause.** A quorum of two centers needs a majority of both, which for this center is both replicas. The moved replica
votes only under the new charter, whose approvals need that quorum under the old one.

**Fix.** `place` refuses before it writes anything if the present charter has no quorum without that replica, and says
to grow to three first. `federate --amend` makes the same check for all moves of a draft, since two of three centers can
do the harm together. The guide now says that only a growth's approval is held, and that a replica which moves must run
before its center of two approves.

**Not chosen.** Letting the new replica vote under the old charter would change who is a member without the ledger.
`approve` does not refuse such a draft, so that a federation which is stuck keeps the way out above.

**Cost.** Such a center needs a third replica to move one. `place` cannot tell that a federation has never run, so it
refuses there too while the folder has a `federation.toml`.

**Test.** `tests/cli/test_moving_one_of_two_replicas.py`.
