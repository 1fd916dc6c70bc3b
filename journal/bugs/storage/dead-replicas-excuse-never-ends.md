# A dead replica's excuse never ends

`dead-replicas-excuse-never-ends`. A model that tested 0.9.0 found it. It is open.

**How it shows.** Replica 2 was away for 5 s, and replica 0 died before it was back. Replicas 1 and 2 then published for any time. When 1
was restarted, it waited for the dead one for good, and every center refused every snapshot.

**Cause.** Only a writer withdraws its excuses, and a start must cover every writer's list.

**A cure that was undone.** A healthy replica that the silent writer had not excused declared that it *relieved* the writer. The ledger added
the writer's excuses to its own, and it withdrew them as usual. A writer that was only cut off needed this replica's answer for any write,
and so learned that it was relieved. That [lost confirmed data](relieved-writer-confirms-by-a-withdrawn-excuse.md), which is worse than a wait.
The patch is `experiments/recovery/relieving-a-silent-writer.patch`.

An earlier design emptied the writer's list. But a tie between rival submissions is final only if no silent replica has an excuse,
since it may have confirmed one of them unheard.

**Not tried.** Withdrawing an inherited excuse only once a majority has shown a position past the relief; counting only enrolled siblings when a
write is confirmed by an excuse. Either needs the store's simulator to check positions first.

**Test.** `tests/round/dead_writer_test.cpp`, marked as open.
