# A quiet `watch` still skips outcomes after every center is restored

`watch-still-skips-after-a-restore`. Open. A model tester of the fixes found it, and it is what remains of [an earlier bug](watch-skips-outcomes-after-a-restore.md).

**How it shows.** A follower that has had no event yet skips the new history's outcomes up to its position. So does one whose last event has the same place, snapshot and state in both histories,
as after cold backups with `replay`.

**Cause.** A position does not say of which history it is, and an event has no digest.

**No further cure was tried.** It needs the ledger's chain in the stream, which is a change of the interface, for a loss of every disk that the promises do not cover. The guide says to begin each stream afresh.

**Test.** `tests/bugs/test_watch_still_skips_after_a_restore.py`, expected to fail.
