# A backup site takes over

> How does one replica of three go on, without a fork, while the other two may still run?

**The problem.** Real centers have two sites, so one holds two of the three replicas. When that site was lost, the whole
federation stopped, and `recover` and amendments both refused. Two empty spares under the old names published within 2 s,
but lost what the backup lacked with no word. And a primary that was only cut off went on serving an old `latest`.

| Option | Why not, or why |
|---|---|
| The center shrinks to its backup replica | Every count of a majority would need a set of voters in place of a number. The center would then have one copy of its data, until an amendment that all must approve. |
| An amendment moves the two replicas | It needs the center's own majority, and every other center's operator, at night. |
| **A ledger record ousts the two, and standbys take their places** | Standbys catch up as a center's newcomers do, and serve before they have copied the history. Going back is an ordinary replacement of machines. |

Only the last was built.

**Who is old.** We first gave each process the name of its site. That needs a second kind of record to go back, and does
not stop an old disk at the right site. A machine already knows the slot in which it last held its seat, even with an emptied
folder. So it is ousted if that slot lies before the takeover's, and it ends the moment that it learns so. Everything else follows from
positions in the ledger: a vote, a seat or a sibling's message counts only from beyond that slot, where no old process lives.

**What is lost** is known, because a write is confirmed without the backup only after the ledger has excused it. Seals need no
excuse, so the backup also looks for its part of the recent solutions. The record is admitted only if no solution and no
word of the center's has been decided since that assessment. So the command's answer is true of the moment of the decision.

**The lease.** A read of `latest` asks only the center's majority. Asking the other centers at each read would cost a wide-area
round trip, and stop the reads of a center that is cut off whole, which the guarantees allow. So the backup site gives a lease every second,
for two messages. Only while it is silent is a quorum asked. The lease is off unless a center names a backup site,
since any other center should serve with a majority alone. A replica's declaration in the ledger says that it heeds the lease, and a takeover
is refused without that. We feared that the backup would have to stop giving leases when it proposes. It need not, since its wait begins when it learns the decision.

**Cost.** A takeover waits 13 s for the last lease. A center with two sites stops giving `latest` if it loses its backup site and
most other centers at once, or if its backup replica restarts while they are away.

**What a tester found.** It shut the primary out although no standby ran, or their certificates had expired meanwhile. And with one
standby of two, a majority, the center never served: a moved replica waited for every sibling to fence its old process. Now the
standbys name themselves as they poll, and a takeover needs enough of them. A place that is still vacant holds nothing and
serves nobody, so a start does not wait for it.

Three more were cured later. A standby now says when its certificate starts, and one that a `renew` has retired gets 410, does not count, and ends.
`up` asked the standby's address for its health, which the primary answers, so it now waits for the standby's own log line instead. And with a backup
replica down, a standby waited for every sibling to fence its old process. The lease has done that already, so the successor of an ousted
machine does not count as moved. It must still show, by the ledger, that those present hold all that was confirmed. That path runs
in `test_two_sites.py` only, since the simulator's center has one backup replica.

**Addresses** were left to the name server: the dialer already tries every address of a name.

**Tests.** `tests/round/site_takeover_test.cpp` has 48 seeds with clients at the old site throughout. The simulator has one machine for
each replica, so old and new run side by side only in `tests/cluster/test_two_sites.py`. `lost_site` is the history checker's.
