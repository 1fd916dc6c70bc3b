# An estimate, whatever troubles a member

> When does an estimate start, whom does it do without, and why does a lone submitter still start the deadline?

**The problem.** Estimates were off by default. Turned on, they came for a center that was down, and at the deadline for a
silent feed. A stale or diverged state estimate got none (`bad-estimate-leaves-no-advisory`), and neither did an ID that one
exporter had sent a cycle early (`feed-one-id-ahead-stops-all`). If all others restarted before the first refusal, nobody had the equivalent.

**One rule.** The estimate does without whoever keeps the snapshot from publishing, as soon as that is plain: those that
are down, those that stay silent for 2.5 s after most have submitted, and those that a refusal names as missing, as suspect
or as unfinished. If it then fails for a further center, it is ordered again without that one. That last step also covers two
troubles at once, and a center that is paused just after a refusal (`paused-center-gets-no-advisory`).

**The lone submitter.** The advice was that it should start no deadline for the others, and be refused alone at its own. But a center
that has shown `incomplete` can never seal that ID, and its one submission cannot be replaced. So that design publishes no snapshot
more. It would change whom the refusal names, and leave every stray ID undecided in the ledger for good, with no event. We kept the
refusal. A center that submits a refused ID now gets an estimate without the centers that were early, and `submitted_alone` tells all
of them who was alone. With one exporter a cycle ahead, 4 of 4 cycles have an estimate, and none had before. We did not call the lone
center a suspect: among three, it may be the only one whose feed works.

A tester found the likeliest form still open. With the cycle as long as the deadline, the others submit just as the early
one's deadline falls. The refusal then names nobody, or a healthy center. So each replica notes for itself who was alone for
half a cycle, and does without those whatever the refusal says. The hint was first in `where_to_look`, which changed
the answers for stored refusals, and told healthy centers to look in their own data.

**Why 2.5 s.** An estimate costs as much as a solution. Feeds that are a second or two apart must not double the work of every cycle.
The wait begins anew with each announcement, and does not run while a snapshot is being solved, since among many centers announcements are
withheld then. With it, a word by which a center says that it has no readings would gain 2.5 s, so we did not add one.

**What the default broke.** Up to 16 estimates ran at once, as they always had for a center that asked. Now that all ask, a
simulated rush among 24 centers on 2% of a core each refused the snapshot after it, and in two other rushes a running center
was named beside a dead one. So estimates of one absence run three at a time, the newest first. (With one, a snapshot
each second left the third without its estimate.) None starts during a solve,
for a silence during a rush, before the first solution, or after a later one.

Among 33 centers with lost messages, many began the same estimate, found the others busy, and tried again hundreds of times a second,
long after the snapshot had been published. A later snapshot was then refused as `late` (`AmongRegions`). Now the pause grows with the number of centers, and
an estimate that waits ends once there is a solution. We tried only both together.

A hub that died just as the turns began showed the same on starved cores. No order reached the later turns, so the study
was conducted up to 32 times, and the refusal came 4.8 s after the deadline, against at most 3.7 s without estimates (30
seeds). Holding back only the order while hubs fail or cores are short left 4.8 s. Holding back only the conducting gave
4.0 s and 30 times. Both give 3.7 s, and at most 5 times.

**Saving equivalents.** Every replica saving all of them is a write that grows with the centers times the square of their ties, in
the database that the next submission must sync. So each center's is saved by the three centers that follow it in the list, 250 ms after a
solution. All others still save that of a center once it is absent. An equivalent from before the latest solution is not used.

**How soon.** With a silent feed, `stitched-62k`'s estimate came after 7 to 9 s on four cores, against an aim of 8. Two things were waste.
The half second before the first turn, which lets submissions be confirmed, came on top of the 2.5 s. And a sixth of the estimate's CPU went into reading
packed states: each read skipped sixty others of its chunk. A group now remembers where they begin. The first gains its 0.5 s in the simulator. On real processes we timed only both together.

| `bench.operators_waits`, four cores, s | Before | Now |
|---|---|---|
| Silent | 7.0, 7.1, 7.7 | 6.5, 6.3, 6.5 |
| Silent, alternately, on a busier machine | 8.0, 8.1, 8.0, 7.9 | 7.7, 6.9, 7.5, 7.5 |
| Down | | 4.6, 4.1, 4.0 |
| Down, and all others restarted | | 4.7, 4.3, 4.8 |
| A stale state estimate | | 4.2, 4.1, 4.0 |
| Wild: all of a center's loads twenty times too large | | 12.0, 13.5, 13.2 |

**Wild readings miss the aim.** The estimate follows the refusal by 4 s, and the refusal waits for every search of the base case. Five kinds of wild loads were refused after 3.3 to 7.5 s,
and had their estimates after 7.6 to 12.1 s, with all 14 centers on four cores. The suspect could be guessed from the first exchange. But an estimate that began then would
take the cores from a solution that may still come, and that is likeliest in a real emergency. We did not build it.

**Test.** `tests/study/troubled_member_test.cpp` strikes with eight troubles in drawn orders, beside a crash in another center.
`history/troubles.py` strikes real processes with a silent, a bad and an early feed, and with a restart beside a dark center.
