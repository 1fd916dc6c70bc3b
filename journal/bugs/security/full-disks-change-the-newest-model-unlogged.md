# On full disks a call changed the newest model, with no audit entry

`full-disks-change-the-newest-model-unlogged`. A model tester of the operator's tools found it while 0.8.0 was being
made.

**How it showed.** Ranking a stored model got 507, took effect, and was never logged.

**Cause.** [An earlier cure](../storage/full-disk-hides-a-flawed-submission.md) guessed that the store refuses whatever
the log has no room for. But rows may use the reserve, and a small blob needs less room than a note.

**Fix.** A snapshot or model without an entry is only checked, and is never given to the store. Ranks wait for their
entry like other writes.

**Weighed.** Keeping every such entry in memory would let a client that retries stall the store within a day.

**Test.** `tests/store/test_calls_on_full_disks.py`.
