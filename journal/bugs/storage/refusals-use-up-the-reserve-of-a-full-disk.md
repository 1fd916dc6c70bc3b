# Refusals alone used up the reserve of a full disk

`refusals-use-up-the-reserve-of-a-full-disk`. A model tester found it while 0.8.0 was being made.

**How it showed.** After 14,000 refused snapshots, a center could neither start nor erase.

**Cause.** The ledger's rows took the reserve. A start needs a commit, and erasing needed a seat.

**Fix.** The store's commits get more of [the last reserve](forecasts-use-up-the-reserve-of-a-full-disk.md) than the
ledger's. A full disk erases without a seat, and stores no record for a refusal of which it holds nothing.

The ledger keeps what it has taken, so erasing may not free a whole reserve. Half of the room that is made then goes to
blobs, and the reserve grows back later. Erasing also gives back the room of the database's log.

**Tried or weighed.** The last reserve alone failed: the ledger's backlog has no bound, and a seat needs all of it on
disk.

**Test.** `tests/store/test_long_full_disks.py`.
