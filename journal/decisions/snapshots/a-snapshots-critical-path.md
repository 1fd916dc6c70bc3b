# A snapshot's critical path

> What is the floor across a wide area, and which queues stood in its way?

Figures are for `stitched-62k` on 14 machines of 4 cores, 40 ms and 100 Mbit/s apart, unless they say *emulated*: the same
links between network namespaces of one busy machine. Each is the median of one run. Like runs differ by up to 0.1 s.

## The floor

A snapshot took 1.74 s on the day's machines. It has four exchanges in its base case, and five or six in its slowest batch.

| Phase, ms | Hops alone | With bytes, and arithmetic that nothing can overlap | It took |
|---|--:|--:|--:|
| Announcements | 20 | 35 | 45 |
| Base case | 180 | 290 | 435 |
| Equivalents, and their reduction | 20 | 80 | 175 |
| Outages | 240 | 700: the busiest center's 2.8 CPU-s on 4 cores | 820 |
| Manifests, seals and decision | 80 | 130 | 240 |
| All | 540 | 1,235 | 1,715 |

So 0.7 s is out of reach with this many exchanges, and 1.2 s needs the busiest center's CPU halved. I had expected the hops to
be the waste. A trace of every message and computation showed that most of it lay in the process's own queues.

## What each change gained

| Change | By itself |
|---|---|
| A burst of 200 kB leaves at once | 1.74 to 1.58 s. Emulated, 1.77 to 1.57 |
| Long chains strictly first, and one reserved thread | Emulated, 1.57 to 1.41. On the machines **a loss**: 1.58 to 1.66 |
| Equivalents as changes | 5.75 to 2.26 MB, and from the base to the last equivalent 115 to 85 ms |
| Receive windows opened at once | The base case ends at 390 ms in place of 426 |
| Proposals asked of all replicas that have a batch | 1.71 to 1.65 s, which is within the noise |
| A bounded lead for long chains | See below |

The last three rows are from a second set of machines, whose busiest center took 2.9 to 3.3 CPU-s. With all changes the median
there was 1.50 to 1.66 s and the slowest of 18 snapshots 1.8 to 2.0, so **1.2 s is missed**. That center is saturated from 0.5 s to
1.3 s, and latency follows its CPU time from run to run.

| Order of work, on those machines | Reserved threads | `stitched-62k`, s | A center's mean CPU-s | `strained-62k`, s |
|---|--:|--:|--:|--:|
| Answers first | 0 | 1.62 | 0.97 | 4.25 |
| Answers first | 2 | 1.57 | 1.00 | |
| Bounded lead | 0 | 1.50 | 0.94 | |
| Bounded lead | 2 | 1.66, 1.64 | 1.06, 1.00 | 3.65 |

On an ordinary day no order is clearly better while the cores are full. On the bad day one replica holds most of the hard
outages, and can use a thread more. One reserved thread was kept. It gave 1.53 and 3.75 s on the first machines, under the strict
order, and was not measured with the bounded lead.

**Bursts.** After nine snapshots, 30 of 42 uplinks still held their first estimate of 24 Mbit/s. A burst of questions, the
combiner's base or a manifest for 13 centers is over before it can show more, and those are what a snapshot waits for. Starting
at full speed [had lost before](../network/one-pace-for-all-connections.md), since three siblings then overflow the link that they share. A
token bucket keeps their sustained pace, and three buckets fit the link's buffer. At 100 ms and 10 Mbit/s, emulated, bursts
took four snapshots from 8.5 to 9.7 s while they were being halved. So a link that has proved slow gets none: 8.0 s, with
the other changes.

**Receive windows.** The first Jacobian of 121 kB arrived in 19 ms or in 57, and so did the second. The combiner rotates, so its
connections have often carried only probes, and their windows stood at 64 to 94 kB. `SO_RCVBUF` would end the kernel's tuning,
and is capped low on older systems. Raising `SO_RCVLOWAT` for a moment has neither fault.

**The order of work.** Answers used to go first. At the busiest center its own first batch, the longest chain of all, then waited
470 ms for a thread, and answers waited up to 280 ms behind steps that had begun. Putting long chains strictly first only moved
the harm: other batches waited 580 ms for their first answer, and then needed three more exchanges with the cores idle. On
`strained-62k` they waited 2.1 s, and only then found their hard outages. What counts is how many exchanges remain, so the first
batch now has a head start of two, and no lead exceeds 120 ms.

**Equivalents as changes.** A row's counts are predicted from the last snapshot's, which loses nothing. It costs 0.09 CPU-s, so
near replicas do not use it. An area whose number of live ties has changed sends its equivalent whole.

## Built, and not kept

| | Result |
|---|---|
| The first answer worked out while its question travels (`experiments/wide-area/anticipate-the-first-answer.patch`) | 20 to 30 ms became 1, for 0.3 CPU-s more. But it misses when one of the area's ties has switched, as in one snapshot of six here, and those are the slowest. So the p99 gains nothing. It also moves every warm start. |
| Finer Jacobians, to close the base case in three exchanges | With 9 bits in place of 5, and each sent anew, the third mismatch stayed at 1e-6 to 2e-5 pu, and no snapshot of twelve on two studies saved an exchange. Rounding is not what limits it. |

## Counted, and not built

| | Would save | Why not |
|---|--:|---|
| That first answer sent unasked | 25 ms more | It misses in the same snapshots. |
| Settling, and pushing equivalents, before the base is known | 45 ms | A replica would settle twice, since it lacks the rotation and the neighbours' limits. |
| Outages from the base case's third step | 55 ms | Their stored states are differences from the base, so two bases would have to be kept. |
| Manifests streamed by batch | 12 to 25 ms | With bursts, the last manifest already crosses in 33 to 46. |
| Seals sent to all, as the ledger's accept | 20 ms | A center may seal twice, so one ballot could carry two records. That needs the larger quorums of Fast Paxos. |

The ten hops among far siblings were left as they are.
