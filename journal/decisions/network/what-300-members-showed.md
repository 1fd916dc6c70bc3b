# What 300 members showed on real machines

> Why was the second snapshot refused on idle machines, and why did a few centers always get their equivalents seconds late?

## The problem

With a machine for each center, 40 ms and 100 Mbit/s apart, `members-300` took 34 s and then refused every snapshot. `hundred` took 25 to 31 s, and `areas-70k` 53.
The cores were 81 to 90% idle. All figures below are read from those runs' logs, samples and counters, at `3f79856e`.

## What the records showed

| Seen | Cause | Cure |
|---|---|---|
| Six seconds into the second snapshot, every member's first replica went from 0.03 to 0.10 cores of messages, and stayed there. Seven members' counters had 45 to 160 studies conducted, and 550 to 960 joined | A replica to which any center seemed silent ordered an estimate without it. Each saw other centers silent, so each study was a new one, asked all 300, and filled more links. The first snapshot was spared only because an estimate needs an earlier solution | Among many centers, one that has submitted and is still connected starts no estimate before the refusal. Turns are longer across a wide area |
| A quarter of the replicas had the base 3 to 5 s after the rest. `hundred` sent it again 190 times a snapshot | It has about 16 kB, by estimate, and left one link 900 times | It goes to one replica of each center, through the delegates |
| The combiner was a member with one core | The order was a hash of the snapshot | Across a wide area the hubs come first. Refusals keep the old order, so that failed hubs do not delay them |
| Equivalents took 2 to 8 s to reach the members | Trees five levels deep, with members at 10 Mbit/s inside them | Those that answer the base case half as late again as the median are leaves |
| In each snapshot of `hundred`, about three random centers had their equivalents 4 to 7 s after the rest, at all three replicas at once | Probably one connection in TCP's backoff. From 48 centers on, the probes of a waiting call thinned out faster than it aged, so the first came at a fifteenth of the deadline | Far calls for equivalents are probed as questions are |

**The price** of the first cure is that a center which freezes in the middle of a solve gets that cycle's estimate at the deadline, and not after two seconds. One that dies
is disconnected, and still gets it at once.

## What they gave

The same machines then ran `8e36c73b`, which also has that hour's changes to the solver, the uplink and the ledger. So no cure was timed alone. The simulator shows the last by itself: 4.2 s became under 1.

| `members-300`, one run | Before: first snapshot; second | After: two snapshots |
|---|---|---|
| From the last submission | 34 s; refused | 28 and 30 s |
| CPU-s | 4,775 in the second | 1,160 |
| From the first replica with the base to the last | 6.3 s; 5.8 | 0.4 s among the centers |
| From the base to the largest center's equivalents | 2.3 s; 3.3 | 0.9 and 0.8 s |
| The same for the median member | 4.6 s; 6.4 | 4.4 and 4.0 s |

**The aim of 15 s is missed.** The largest center uses 99 CPU-s, which keep its 8 cores busy for 15 s, and its last chains take 5 s more. Making slow members leaves hardly helped the median member, so
they were not what held the trees up. In one snapshot a single seal came 4 s after most. That looks like the same late probe, of a call for a manifest, and was not traced.

## Wrong guesses

I first had the hubs combine at any distance. When a near hub then failed on a hundredth of a core, 2 of 20 refusals took over the promised 4 s, and up to 4.7. With the old order the slowest takes 3.6 s.
I did not trace why. Near hubs pass all messages on already, so they keep the old order.

I expected the slow members' bytes to be the limit. A member receives about 2 MB, which is under 2 s at 10 Mbit/s. In the first snapshot the largest center used 77 CPU-s on 8 cores, and
kept 6 of them busy for 12 of the 18 s of outages. No distribution of messages brings that under 15 s.

In `areas-70k` I expected full links. Its four busiest centers kept 2 to 3 of 4 cores busy for 30 s, and a few chains took the last 16 s.

## Not built

| Idea | Why not |
|---|---|
| Lone chains sent directly | It saves 40 ms of an exchange that a slow member makes 190 ms long, and such a chain's details cannot be restored |
| Delegates that fetch from each other | It spares 17 members 270 calls each, for one more hop. They used 5 CPU-s where others used 2.5, so no core was the limit |
| Announcements gathered across a wide area | They took 1 to 1.5 s. Gathered, they are 33 kB for each replica, and would need the tree before there is a base to name it |
| A low-rank code for the fast path's questions | [Counted before](../fast-path/what-a-pair-costs.md) at 0.75 of the bytes |
| Details of merged answers sent to siblings together | By estimate 2 of the 89 CPU-s of `members-120`, whose five large owners take 49 |

**Tests.** `Regions.ACenterThatIsSilentForAWhileInASolveStartsNoEstimate`, `AcrossAWideAreaOnlyHubsCombine`, `AcrossAWideAreaTheBaseLeavesTheCombinerOnceForEachCenter`,
`RelayTree.HasDistantCentersOnlyAsLeaves` and `Equivalents.AmongManyCentersGoRoundAStalledConnectionWithinASecond`.
