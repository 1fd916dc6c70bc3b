# Bytes and memory by design

> How does an outage stay within 5 MB, and why did a federation keep growing?

At `c2c9d35` an outage's 5 MB and a federation's 6 GB were met only where the network happened to allow it.

## An outage's bytes

Seven of the 552 hard outages of drawn studies 107 and 114 (`case_ACTIVSg25k` in 31 areas) sent 5.2 to 8.1 MB. All had run
for over twenty exchanges. I expected the Jacobians' updates to be the cause, but they were a seventh.

| The longest outages of study 114, MB | Before | After | How |
|---|--:|--:|---|
| X-node voltages | 21.6 | 7.7 | Changes since the last move, on a grid that moves no flow by 1e-7 pu |
| Flows | 21.4 | 6.5 | Changes since the last answer, in counts of 2^-30 pu |
| Balanced flows | 12.6 | 1.2 | Less the flows, in the same counts |
| Slopes by the slack | 10.7 | 0.9 | Changes, at 16 bits of the largest |
| Updates | 12.7 | 9.1 | The same counts as before, in the batches' bit code in place of varints |
| The tangent before a nose | 4.8 | 1.5 | 16 bits of the largest |
| All | 86 | 30 | |

| Three snapshots, before and after | Hard outages | Exchanges | MB | Most for one | `undetermined` |
|---|--:|--:|--:|--:|--:|
| Study 107 | 252 | 2,077, 2,078 | 326, 102 | 5.3, 1.9 | 1, 1 |
| Study 114 | 300 | 2,390, 2,396 | 398, 136 | 8.1, 3.4 | 3, 3 |
| Study 16 | 315 | 2,747, 2,736 | 185, 71 | 3.5, 1.8 | 7, 7 |

On 300 larger random networks 130 outages were `undetermined` where 129 had been, and there were 16 faults with either.

| Option | Result |
|---|---|
| Whole counts on a fixed grid, less those of the last exchange | Kept. The value that is read does not depend on what either side held. Replicas can differ in their last bits, so the question has a digest of the known flows, and a replica with others sends whole counts. |
| Changes as floats | Not built. Four bytes, where counts take three. Their error grows with the step, and across a tie of 1e-7 pu it would be a flow that no mismatch shows. |
| One grid for each X-node, and the owner's voltages put on it | Not built. The owner would have to solve again. Each area has its own grid instead, set by its stiffest tie or X-node, so the two sides of a tie differ by less than 1e-7 pu of flow. |

The coordinator counts the bytes too, and stops with room for three exchanges like the last. A fixed 5 MB would end every
tie's outage where one Jacobian is 11 MB ([thousands of ties](../base-case/thousands-of-ties.md)), so the limit grows with the
Jacobians from there. Small networks are not counted: their searches beyond a nose send more, and would be cut short.

At `cd7a364` outages run longer, and a stiff plant's switch sends a whole Jacobian. Study 114 then sends 202 MB, and the
limit ends one outage, at 4.5 MB, which had been `undetermined` before as well. Two collapses reach 4.4 MB.

## Memory

`europe-13k` grew by 80 MB with each snapshot. Nothing leaked. The heap is [never trimmed](heap-and-worker-priority.md), so each
replica held the most that it had ever needed. A turn as combiner takes 120 MB where an ordinary snapshot takes 50, and
all 72 take turns. Of those 50, 27 were the other areas' Jacobians and their reduction, which many replicas built only
to answer a question for a proposal.

| `europe-13k`, on a busy machine | Most at once, GB |
|---|---|
| Before | 6.3 after 12 snapshots, and rising |
| Trim after a snapshot that took a quarter more than usual | 5.9 after 20 |
| And ask replica 0, which has a batch anyway, for proposals | 4.6 after 8 |

With all 96,621 outages of `stitched-62k` I expected the results to be the cause. But the first batches, which reach
furthest and keep their voltages, take the heap to 5 GB. The seal then adds 3 GB, since it is 20 to 40 MB in one piece,
is copied several times on its way to the siblings, and fits in none of the holes that the batches have left.

| `stitched-62k`, all outages | Most at once, GB |
|---|--:|
| No block mapped by itself | 9.1 |
| Blocks from 8 MB mapped by themselves, in place of 32 | 7.3 |
| And a trim each second of a long snapshot, and one copy of a lead's manifest in place of one for each center | 6.0 |

Those trims cost 1.4 million page faults a snapshot, and most of the huge pages. Both builds then ran alternately on 32 quiet Zen 3 cores:

| `6a49f64`, then `674e696`; three runs | Most at once, GB | Median, s | CPU-s |
|---|---|---|---|
| `europe-13k`, 15 snapshots | 6.6; 4.7 | 1.88 to 2.25; 1.83 to 1.87 | 28 to 31; 25 to 26 |
| `strained-62k`, 6 | 3.7 to 3.8; 3.4 | 2.19 to 2.32; 2.19 to 2.59 | 49 to 51; 49 to 54 |
| `stitched-62k`, all outages, 2 | 9.4 to 9.6; 6.2 to 6.3 | 9.7 to 10.3; 10.1 to 10.7 | 279 to 305; 289 to 297 |

`strained-62k` was being trimmed near its end for little gain, so trims now begin after three seconds in place of two.

Over 80 snapshots on a busy machine, the most that `europe-13k` held in each ten was 4.7, 4.8, 4.9, 4.9, 5.0, 5.1, 5.1 and
5.1 GB. A replica may rise to a quarter above its usual size before it trims, which would explain that. No longer run was made.

Not built: a smaller window of batches, which a wide area needs as it is; and a seal in pieces, with the details on disk
until then. Only that would make memory independent of the list's length.

## The CPU of drawn study 205

Its 760 collapses took 10,943 exchanges and 359 CPU-s. Most were flat noses at a reactive limit, bracketed in three
exchanges, after which the leap past the nose went round the owner's limit states for ten to twenty more. In each of those, every
area factored twice. An area of a large island now keeps its factors in lockstep until it has moved by 0.003 pu. On 91 of
these collapses that took 36.6 CPU-s in place of 46.2, with the same verdicts, and 56% of the rest was the tracer.
The slowest outages had their nose in an answering area, whose legs ended lost after 90 to 140 linearisations each.
