# A monitor starved a backup

`monitor-starves-a-backup`, a lead of a model tester of the core.

**How it showed.** Siblings were 100 ms apart, and `/v1/health?synced=true`, which needs no token, was called several times in each round trip.
`tieline backup` failed after 10 s: the replica "could not read to the end what its siblings have saved".

**Cause.** Every call asked for a new poll of each sibling, and all callers waited for the last one that anybody had asked for.

**Fix.** A caller waits for its own polls, or any later ones. The search for lost records after a restore had the same mistake, and the same cure.

**Guessed wrongly.** That it could hold up a start too. A replica that has not caught up refuses the call before it asks for a poll.

**Cost.** None. Calls share the polls, of which one at a time is under way to each sibling.

**Test.** `tests/cli/test_backups_and_archives.py`, which failed without the fix.
