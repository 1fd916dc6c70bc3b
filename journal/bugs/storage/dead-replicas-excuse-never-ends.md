# A dead replica's excuse never ended

Bug `dead-replicas-excuse-never-ends`. A model that tested 0.9.0 found it.

**How it showed.** Replica 2 was away for 5 s, and replica 0 died before it was back. Replicas 1 and 2 then published for any time. When 1
was restarted, it waited for the dead one for good, and every center refused every snapshot.

**Cause.** Only a writer withdrew its excuses, and a start must cover every writer's list.

**Fix.** A healthy replica that a silent writer has not excused holds all that writer's writes. It declares that it *relieves* the writer.
The ledger adds the writer's excuses to its own, and it withdraws them as usual. A writer that was only cut off needs this replica's
answer for any write, and takes that only once its ledger has reached the answer's position. So it learns that it was relieved, and
must declare anew.

**A wrong first design** emptied the writer's list. But a tie between rival submissions is final only if no silent replica has an excuse,
since it may have confirmed one of them unheard. So the list stays for that purpose, with a mark.

**Not cured.** If the dead writer had excused both survivors, neither can relieve it.

**Cost.** Two fields of a declaration, under protocol 11, and two more records after such a death.

**Test.** `tests/round/dead_writer_test.cpp`. The store's own simulator never decides such a declaration, since it lacks the check of
positions. The storms of whole replicas do.
