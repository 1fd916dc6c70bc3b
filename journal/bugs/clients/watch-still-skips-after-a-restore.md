# A quiet `watch` still skips outcomes after every center is restored

`watch-still-skips-after-a-restore`. Cured. A model tester of the fixes found it, and it is what remains of [an earlier bug](watch-skips-outcomes-after-a-restore.md).

**How it shows.** A follower that has had no event yet skips the new history's outcomes up to its position. So does one whose last event has the same place, snapshot and state in both histories,
as after cold backups with `replay`.

**Cause.** A position does not say of which history it is, and an event has no digest.

**Fix.** An ID is the slot and 16 digits of the ledger's chain there, and the replica compares that. The clients no longer ask for their last event again, and any standard client is covered.
A bare number is refused, since taking it would keep the fault for exactly the programs that have it. The console never resumes a stream, and needed nothing.

**Left as it was.** An ID beyond the ledger gets 503, not 409: a replica that lags looks the same. Only a new record would tell them apart, and a reader should not cause a write.

**Tests.** `tests/api/test_events_after_a_restore.py`, and `ServerTest.AStreamResumesOnlyFromAnIdOfItsOwnHistory`.
