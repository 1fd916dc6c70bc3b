# Ballots without a leader

> What keeps 42 proposers out of each other's way?

Any of 42 replicas may propose, and two moments make them all do so at once: a start, when each needs a seat, and the
registering of models that follows. Meanwhile the usual case, one combiner publishing, must cost as little as it can.

All figures are from the simulator, in virtual time: 14 centers of 3 replicas, means of 20 seeds. One way between
centers takes 0.2 to 2 ms (near) or 40 to 50 ms (far). *Start* runs from the last of 42 starts, spread over a second,
until all are enrolled. *Duel* is 42 replicas proposing 14 different records at one instant.

| | Start, near | Start, far | Duel, near | Duel, far |
|---|---|---|---|---|
| Random backoff below 20 ms | 25 ms | 29 s; most hit the 30 s limit | 117 ms, 87 ballots | none done in 20 s |
| Backoff by round trip, newcomers take turns by rank | 25 ms | 490 ms, 7,400 messages | 112 ms, 72 ballots | 3.5 s |
| **Backoff by round trip, no turns** | 25 ms | 422 ms, 8,200 messages | 110 ms, 72 ballots | 3.5 s |

The first row had turns too. Unopposed, the far duel would take 2.5 s.

A fixed backoff looks fine on one machine and never finishes across a continent. What works is to yield *before*
colliding: every proposer is also an acceptor, sees a rival's ballot arrive, and gives it two round trips. Replicas that
never propose learn the round trip from the gap between an `accept` and its decision.

I expected 42 newcomers to need turns, and built them. They saved a tenth of the messages and cost time, since yielding
already thins the field. They were removed. A start takes 1.0 to 2.4 `joined` records, because each newcomer proposes
every waiting boot that it has heard from. Seated replicas have no joining logic at all.

## Syncs left out

These were decided by argument, not by timing both ways. The model checks the first two.

- **An ordinary promise is not synced.** The boot that made it remembers it, and no later boot votes on an ordinary
  ballot in that slot. Treating every start as amnesia pays for itself here.
- **A decision is reported before it is synced.** A quorum has the record on disk already. The price is that the
  proposer may report it and die before anyone else knows, so acceptors finish a slot that has stalled for a second.
- **One commit is under way at a time, and holds the whole state.** With one commit for each event, a full disk could
  refuse an entry and then take the next slot's vote, leaving a vote without its history.

A prepared proposal therefore takes 23 ms at its proposer and 33 ms everywhere, with 10 ms hops and 3 ms syncs.

## A cold ballot is asked for only when it can succeed

A cold promise shuts ordinary ballots out of its slot, and a cold quorum is much larger than an ordinary one. A
restarting replica that simply tried a cold ballot after a timeout could stall a healthy federation for the whole grace.
So it first polls, and goes cold only when it finds a cold quorum and no running one. The poll also supplies the boot IDs
that the ballot may count. Silence is summed over polling intervals, not read from the clock, or a replica that was
paused for a minute would wake to find everyone past the grace.
