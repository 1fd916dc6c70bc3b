# Members as delegates

> How do 300 members solve a snapshot without a message for every pair and exchange?

## The problem

Every owner asked every center in every exchange, and every center fetched every equivalent and every manifest from its
author. A small member computes for some 50 µs on a question, and the two messages round it cost three times that. In
`members-120` with three replicas, the protocol threads took 124 of 421 CPU-s, for 706,000 messages between centers and
330,000 between siblings.

All figures are from five cores of a busy machine, with clocks slowed 6.4 times so that they stand for 32. Each is the second
snapshot of one run. Counts are firm, CPU-s good to a tenth, and seconds flatter serial work.

## The design

Centers with at most 16 ties form regions of √n, in the order of the centers that they hang on. The combiner names a delegate in each,
from the half that answered its base case soonest.

| What | How | Calls among n members |
|---|---|---|
| Questions | The owner sends one call for the region. The delegate merges all owners' for each member | √n for an exchange, and n for each gap |
| Equivalents of members | A member fetches all in one call from its delegate | n√n |
| Manifests | Likewise. Each large center's comes by itself, when it is ready | n√n |

- **The delegate is an ordinary callee.** It holds nothing that a caller cannot send again, so `Calls` gives it failover as it is. It
  answers probes while a member is silent, and blame rests on probes, so blame needed no change.
- **Questions stay serialised.** The delegate reads none, and the owner and the member parse on their workers. The keys that all of a
  batch's questions share go once, as a prefix: two serialised messages in a row read as one.
- **Members are always asked at their first replica,** directly or not. So a question that builds on another finds it.
- **An exchange with under three members of a region goes direct.** Hard outages that stay near home then pay no further hop.
- **The delegate has details restored.** Each driver draws a chain ID. After a failure the delegate rebuilds the chains from
  the last 512 kB that it passed on, and repeats them as an owner would. Nothing is parsed before that. Merged details also leave before their answers.

## What each change gave

| Study | Change | Thousands of messages between centers | Protocol threads, CPU-s | All CPU-s |
|---|---|--:|--:|--:|
| `members-120` | None | 706 | 124 | 421 |
| | Delegates | 194 | 56 | 198 |
| `members-300` | Delegates, with a gap of 2 ms for each open order | 879 | 152 | 469 |
| | The gap by the owners' steps, and gathered announcements | 393 | 75 | 293 |

Neither pair shows one change alone. Asking members at their first replica also ended a race that had made 457 hard tasks of 133, and the solver gained 70 CPU-s
between the second pair. Without delegates `members-300` passed 34 GB and was stopped.

**The gap.** I first let it grow with the orders open at the delegate. But a chain spends most of its time at its owner, so few were open, and a
message had 1.8 questions. The gap is now a third of what owners take from an answer to their next question, up to 100 ms. That gave 4.7.
A lone chain is never held, since its own step is longer than the gap.

## Why not from 32 members across a wide area

The further hop is a round trip in every exchange. With 36 simulated centers 40 ms apart, and cores to spare, a snapshot took 3.1 s
with delegates, where the journal has 2.7 s without. So regions need 32 near members, or 96 far ones. The second number is a guess: at that size an owner's protocol
thread spends seconds on its messages. Only separate machines can settle it.

## Not built

- **The assessment made once for a region.** It would save each member's parsing and packing of all outages, which is 10 CPU-s among 300.
  But a member would then store what it has not derived from the manifests that it has checked.
- **Each batch's manifest as it ends.** Each large center's already passes on when it is complete, and the last manifest to the decision takes a twentieth of the snapshot.
- **Sending keys once for all snapshots.** Bytes cost little CPU, and it needs state that outlives a snapshot.

**Tests.** `tests/round/regions_test.cpp`, the storms `AmongRegions`, and `Traffic.HoldsNoMarkInWhatDelegatesPassOn`.
