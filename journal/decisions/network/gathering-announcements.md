# Gathering announcements

> Why did a rush of snapshots end late, and what did a hundred restarts send?

Both scenes are simulated: 22 centers of three replicas behind three hubs, with half a core each. Each message that a hub passed on was counted by kind.

## The rush

Forty snapshots come at eight times the pace of a solve, from feeds that are up to 18 IDs apart. Announcements went from all to all, and
were *withheld* while a snapshot was in hand. The suspect had been `release_all`. The counts showed that withholding itself only moved the flood:
what was withheld was asked for, and what had a quarter of its time left was released at once, on top of the solve.

| Seed 1 | Withheld | Gathered |
|---|--:|--:|
| Announcements | 50,800 | 9,500 |
| Requests for them | 13,700 | Under 600 |
| All messages through hubs | 103,000 | 41,200 |
| Published; `late` | 1; 7 | 4; 0 |

Now, among many near centers, every replica tells the replicas of the combiner's center. Those pass the whole set on when it is complete, and what they have once a second until then.
That is four messages for each replica, where it was one for each center. Withholding is deleted, with its six rules for releasing. All 30 runs of the test publish the newest snapshot.

A request for announcements now names the missing centers, and is answered with all that the replica has. So a lost gatherer needs no
successor: asking a few others spreads the rest. A replica that has restarted gets the set from a sibling, in one message.

**The price.** A center no longer speaks only for itself. It still takes its own announcement only from its store or a sibling, so a wrong copy
gives another pin and no solution. While some center has not submitted, the others learn who has up to a second later.

| Not chosen | Why |
|---|---|
| Gathering across a wide area too | The set is 35 kB among 300 centers, and 900 copies would hold one link for seconds. Each replica there has its own cores, so all still tell all, and nothing is withheld |
| Passing on only the pin | It is one short message, but every replica that may combine, testify or estimate needs the set |
| A gatherer for each √n centers | It still grows faster than the replicas, and more gatherers can fail |

## The restarts

The first replica of every center is killed in mid-solve, and starts again. A calm snapshot sent 5,100 messages, and sends 4,200.

| Seed 1, each on top of the last | Messages | Seconds |
|---|--:|--:|
| Before | 18,690 | 2.8 |
| Announcements gathered | 15,173 | 2.5 |
| The next two | 8,695 | 1.5 |

- **A starter told all that it was ready,** in 1,086 messages. It now tells its siblings and those whom it has kept waiting, in 74.
- **Callers then went back to it,** so it fetched every equivalent and manifest a third time. It now declines each request once while a majority of its
  siblings is fit. A caller that comes back has found nobody else, and is served. Requests for those fell from 2,087 to 1,246.

Probes fell from 1,917 to 669 with the two together. What remains is one more solve, by the siblings, and 1,900 messages of the ledger's seating.

## Two solves side by side

`LaggingRush` later failed in one seed of 30, and in another when the messages changed. Its last snapshot usually ends after 1.9 to 4.0 s of 5. In the failing run that was traced, two combiners chose at the
same moment, and had different snapshots complete, since each has its own gatherer. Both were solved, the hubs filled with probes, and the higher took 2.7 s in place of 0.9.

Letting the higher win once it has a base (`experiments/recovery/higher-base-overtakes.patch`) was worse. Overtakings came in chains, runs published 5 snapshots in place of 7, and
one of 58 still failed. It was [cured later](../snapshots/one-snapshot-at-a-time.md). One combiner for a run of IDs, which declines a second snapshot while it has one in hand, was not tried.

**Tests.** `LaggingRush`, `Restarts.CostFewMessages` and `GatheredAnnouncements`.
