# A full replica fetched the same blobs again and again

Bug `full-replica-fetches-blobs-again`, which a model had noted as a lead.

**How it showed.** Every 2 s, a replica with no room fetched all that it had missed, so its traffic grew with every snapshot. A start without room did so faster.

**Cause.** A copy that the disk refused was thrown away, and the pass went on to the next.

**Fix.** Refused copies stay in memory and are offered to the disk again. A pass ends after eight refusals in a row. To back off instead would have
delayed the recovery once there is room, and to stop at the first refusal would let one blob hold up all others.

**Cost.** Up to 64 MiB while the disk is full.

**Tests.** `LostBlobs.AFullReplicaFetchesNothingTwiceAndCatchesUpOnceItHasRoom` and `LostBlobs.AStartWithoutRoomFetchesNothingTwice`.
