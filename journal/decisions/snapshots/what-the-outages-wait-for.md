# What the outages wait for

> On separate machines most cores idle during the outages. What do they wait for, and what can coordination gain?

## The rig

`bench.overload`'s slowed clocks make one thread many times faster than a real one, so chains of computations vanish. `bench.overload.apart` also puts each worker
to sleep until it has run at one real core's speed, and shows each replica a machine of its own. It gave `strained-62k` 2.08 and 1.86 s, where 42 machines gave 2.1 and 1.8.

It holds only while the real cores suffice. With four cores and a slowdown of 16, about 48 threads can run, and the first two seconds of `faults-65k` want more.
Its figures there move by a tenth with the machine's other load. `areas-70k` took 51 GB with one replica each, and was stopped.

`experiments/wide-area/trace-every-step.patch` recorded every step and answer. **Replayed** figures are from that trace, run through a model of cores, queues and links
with other rules. It gave the outages of `faults-65k` 5.5 s, and the machines 5.2 to 5.6.

## What they wait for

| Study | The outages' time goes to |
|---|---|
| `faults-65k` | One center's 24 cores, which need 3.9 s. Its six batches a replica wait for answers from the second busiest for the first 2 s. Then a batch of 1.4 s starts last |
| `strained-62k` | 0.47 s until a batch hands an outage on, and 0.94 s for that outage's twelve steps |
| `members-120` | Two centers' batches, six at a time, at 0.23 s an exchange. Behind that, one outage of 25 steps |
| `areas-70k`, on 52 machines | Two centers of four cores, which answer for 44 and 40 CPU-s. An exchange that asks all waits there for up to 2.4 s, to get an answer of 5 ms. And with no fault, a third of the batches ran twice |

I had expected round trips and windows everywhere, since 85% of the cores idle. But no center can compute another's area, so the idle cores are the wrong ones.
Bytes and TCP showed only in the manifests.

## What was kept

All four apply only across a wide area. On one machine the order [had gained nothing](../runtime/the-tail-of-a-list.md).

| Change | Gain by itself |
|---|---|
| Outages that were hard last time take the general path as their batch starts | `strained-62k`: the longest starts at 0.55 s for 1.02, and the snapshot takes 1.89 s for 2.08. The next took 1.87 for 1.86. The rig's full cores stretch what starts early |
| A long list's window grows from 6 to 16 while cores are idle | `faults-65k`, replayed: 5.50 to 4.81 s, where the cores need 4.3. Its first snapshot: 5.74 to 5.67 |
| Batches start in the order of their last durations | Replayed: 5.50 to 5.13 s, and 4.62 with the window. The replay knew the true lengths |
| A manifest leaves in parts of 1,024 outages or more | From the last outage to the last manifest: `faults-65k` 0.36 to 0.02 s, `members-120` 0.84 to 0.42 |

Each figure is of one snapshot. Together they took `members-120`, with one replica each and every tenth link narrow, from 8.2 to 7.8 s. Its outage of 25 steps now ends 1.2 s after all else.
The tail of `faults-65k` fell from 1.3 s to about 0.5.

**An early start must not choose a result.** The two paths may find different legal states. So the lanes still try the outage, and their result stands if they have one.
The early task then ends at its next step. It costs CPU and a few questions for each outage that is no longer hard. Where devices settle it is not used, since rounds
follow from whichever task has solved the outage.

The busiest replicas hold more batches at once. After two snapshots of `faults-65k` the largest peak was 1.65 and 1.77 GB, for 1.56.

## What lost

Replayed, for the 5.50 s of `faults-65k`.

| Idea | Result |
|---|---|
| A fixed window of 8, 12 or 24 | 5.12, 5.10, 5.42. Every center then floods the second busiest |
| All of last time's hard outages at the very start | 6.36. They hold up the batches, so each starts with its own batch |
| Answers before a center's own steps | 5.53 |
| Queues by the true length of what remains | 5.19, and it would need that length in every question |
| Hard outages dealt to the idlest sibling | 5.39, and 0.1 on top of the others |
| Hard outages strictly before batches | Nothing. A tenth for `areas-70k` with made-up long chains, but batches cannot be cut short, so an overload would refuse snapshots |

Not tried: 24 exchanges in the lanes in place of 12. It is said to save 7% of the CPU of `areas-70k`, but the states that then stay were never compared.

## What stands in the way

`faults-65k` needs less work at its largest center, and `strained-62k` and `members-120` shorter chains. `areas-70k` needs cheaper answers at its two busiest centers, and no
false suspicion on full links. `experiments/wide-area/one-crowded-link.patch` is a first try at that.

Pausing one replica of every center at 0.9 s took `strained-62k` from 1.87 to 2.56 s. Most of that is work begun again. Four sealers took 0.2 s longer, and why was not found.
