# Starting after a year

> Must a start read every row first?

**Superseded** by [A large database voted before it was checked](../../bugs/storage/large-database-votes-unchecked.md).
Every start checks the whole database first again.

A start checked the whole database before the replica listened. The only figure was 0.28 s at 40,000 snapshots, but that
run had no ledger, whose record takes a page of its own, and read from the page cache. After a power cut nothing is cached.

`storage_cost open FOLDER 2 SNAPSHOTS`, three runs each on a busy machine:

| Snapshots | Database | Checked first, cached | Checked first, cold | **Checked beside the replica**, cold |
|---|---|---|---|---|
| 100,000 | 0.57 GB | 1.0 s | 8 to 10 s | under 10 ms |
| 1,000,000, a year | 5.7 GB | 10 to 11 s | 104 to 152 s | under 10 ms |

That is past the grace, so a replica that merely started slowly would have been passed over as silent.

A database over 64 MiB is now checked on a thread of its own. Damage then stops the replica, and removes a mark so that the
next start checks first and sets the file aside. It is removed rather than written, since the disk may be full.

The price: for those minutes a replica votes from rows that nobody has checked. Every row that it reads still has its
checksum tested, so the risk is a row that damage has hidden. That risk used to last from one start to the next, however
many months that was. The check now repeats daily.

A scan in short pages would have been simpler to stop than SQLite's `quick_check`, but it cannot see a page that has lost
some of its rows.
