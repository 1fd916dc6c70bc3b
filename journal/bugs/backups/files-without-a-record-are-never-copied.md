# Archived files without a record were never copied

`files-without-a-record-are-never-copied`. It was left of
[a model tester's find](solutions-that-only-archives-saved-are-never-copied.md) in the operator's tools.

**How it showed.** A center restored an old backup. One archive had a later solution and a later model, but had lost its
`rows.db`. The solution was served and all were healthy, but no sibling ever copied a file.

**Cause.** Only a record makes a replica want a blob, and none was left.

**Fix.** `Salvage` makes the record anew. The ledger names the submission and the seal, the seal names the results, and
the assessment names its roster. The siblings learn it like any other, and health waits for their copies.

A model's record is not made anew. Its rank is unknown, and a guess could put the wrong model in force. Its file is
spared at every replica, and it stays listed as lost until it is registered again.

**Weighed.** An attempt in the model's record would name the file without a rank, but replicas refuse such a record as
malformed. Naming the model among a solution's blobs fails if another archive has the true record: the siblings would not
vouch for it, and health would never come.

**Cost.** Each such solution is read once. The new record cannot know that the detail had expired before it was archived.
That detail gets 503, as it did, and its solution counts as lost until it expires again. The first form did not record
that loss, so a later start would have waited for an absent sibling. No message or stored form changed.

**Test.** `tests/store/test_files_on_one_disk.py`.
