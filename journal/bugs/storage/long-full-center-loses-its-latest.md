# Full replicas ignored each other, and their center gave no `latest`

Bug `long-full-center-loses-its-latest`. A model that tested 0.9.0 found it.

**How it showed.** Two or three disks of a center filled, and stayed so for 2,048 refusals. Then all three replicas gave 503 for `latest`.

**Cause.** Each ledger stops 2,048 records after its own last sync, so they stop at different places. A message from a sibling whose ledger is
ahead waits until this one has caught up, lest it be of another history. So of any two replicas, one never heard the other.

**Fix.** A replica whose ledger has stopped takes two kinds of message from those ahead: the question for the latest solution's slot, and an
answer that has such a slot and no record. The slot must be one that its ledger has, which is the same in every history that goes on from there.

**Weighed.** A higher limit only puts it off. Following a sibling past the limit has no bound if that sibling's disk is sound.

**What remains.** Records from a sibling that is ahead still wait. So the replica that stopped first can give no live list
(`hindmost-full-replica-gives-no-live-list`), and by reading, retention can no longer agree to erase. `archive`, or any other room, ends both.
To take those records unchecked would let a replica of another history mark snapshots as refused.

**Test.** `tests/store/test_disks_that_fall_behind.py`.
