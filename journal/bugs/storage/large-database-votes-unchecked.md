# A large database voted before it was checked

`large-database-votes-unchecked`. A model tester of the core's protocols found it.

**How it showed.** With one flipped bit in each of two keys of an 81 MiB database, a replica was healthy in 2 s. It denied
a published solution, and helped to confirm a second content for an ID.

**Cause.** A database over 64 MiB was [checked beside the running replica](../../decisions/storage/starting-after-a-year.md), and a row's checksum
was tested only when a lookup found it.

**Fix.** Every start checks the whole database first, and `rows.sound` is gone. For damage that arises later, a lookup also
checks the rows on either side of where it ends: a search that a damaged key has misled ends beside that key. A damaged
count or pointer in a page can still hide a row from a running replica until the daily check.

**Cost.** `storage_cost open FOLDER 2 100000`, 570 MB, three runs each on a busy machine:

| | Cached | Cold |
|---|---|---|
| Before | Under 10 ms | Under 10 ms |
| Checked first | 1.6 to 1.8 s | 15 to 19 s |
| Checked first, after reading the file in order | 1.2 to 1.6 s | 1.8 to 2.1 s |

That is about 20 s for a year of snapshots, at every start, those after an amendment too. A lookup of an absent row
takes two searches instead of one.

**Tests.** `RealLargeDisk.IsCheckedBeforeItOpens` and `RealFaults.ADamagedKeyIsNeverTakenForAnAbsentRow`.
