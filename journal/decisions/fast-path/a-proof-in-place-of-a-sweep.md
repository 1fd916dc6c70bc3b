# A proof in place of a sweep

> How crude may a bound be, and what costs more than the sweeps?

## The problem

Every area swept its whole network for every other area's outage, in every exchange. That grows as centers times
outages, and was 55% of the batches' CPU. A record of every question showed what those sweeps found. Work is buses times
evaluations, and *evaluations* is how many the case needed.

| Share of the other areas' work | `stitched-62k` | `strained-62k` | `europe-13k` | `continent-250k` |
|---|--:|--:|--:|--:|
| One evaluation, no plant switches | 0.33 | 0.42 | 0.39 | 0.61 |
| Its median correction, pu | 1e-6 | 2e-6 | 4e-7 | 2e-7 |
| Two or more, no plant switches | 0.29 | 0.19 | 0.60 | 0.22 |
| Some plant switches | 0.38 | 0.39 | 0.01 | 0.17 |

The first row is a sweep that only confirms the linear step.

## Which bound

The prototype proved that an exact solution exists near the linear one. That takes a fixed point in an energy norm, with
a constant from a power iteration, and its error counts against the tolerance of the ties. But a sweep proves less: that
one state, the linear one, has small mismatches. Proving just that needs no fixed point, and the state's true tie flows follow from
the equivalent in closed form.

I expected to need a tight bound, with a gain for each line and tie and a dense row for each line near a tie. So I
computed several for every seventh question, with exact solves, before building one.

| Share of the work that would be spared | `stitched-62k` | `strained-62k` | `europe-13k` | `continent-250k` |
|---|--:|--:|--:|--:|
| By knowing the true mismatches | 0.33 | 0.39 | 0.43 | 0.68 |
| A bound for each bus, gains for each line, and the half ties exactly | 0.32 | 0.38 | 0.41 | 0.67 |
| The same with the half ties bounded too | 0.30 | 0.37 | 0.39 | 0.64 |
| **One sum over all lines** | 0.28 | 0.33 | 0.36 | 0.60 |

The last is six times too high at the median, and that hardly matters: the sizes of questions spread over many decades, so
a factor of six is a thin slice of them. So there is [one form](../../../docs/internals/linear-bound.md), and it clears nearly all limits as well. Of
`stitched-62k`'s 62,000 buses, with their lines and plants, 3,000 limits are close and 100 can be reached at all.

The form's matrix comes from a transposed solve and not from a dense product of the responses, whose cost grows with the
square of the ties. It takes 40 ms for all of `stitched-62k` and 270 ms for `continent-250k`, at each replica, so it pays on short lists too.

| Questions proved | By number | By buses |
|---|--:|--:|
| `stitched-62k` | 0.42 | 0.41 |
| Every fourth of all its outages | 0.73 | 0.73 |
| `strained-62k` | 0.47 | 0.47 |
| `europe-13k` | 0.53 | 0.46 |
| `continent-250k` | 0.67 | 0.65 |
| case_ACTIVSg70k by its 52 areas | 0.71 | 0.69 |
| 100 centers, a million buses, 3,000 outages | 0.96 | 0.95 |

I swept the proved questions of four studies anyway. Each passed its first evaluation, with no switch and no violation.

## What a review found

A second derivation agreed with the algebra, and 12 million questions at the edge of the proof found four faults around it.

| Fault | Cure |
|---|---|
| I had assumed the base solution's own mismatches to be negligible. Beside a stiff link and a resonance they took half of the pending flow's tolerance | They are measured |
| An X-node's weight scaled the form, but not the units that reach PMAX: 6.9 times the tolerance at a weight of 256 | It scales the slack's range too |
| The reference bus's turn was exactly linear when proved. 26 questions then found the edge of the proof, and with it an interior branch's margin | It is rounded. Timing still shows the edge to a peer that probes, and the privacy page says so |
| My allowance for single precision was a third of what `west-10k` has | Ten times as much, in proportion to the question. As a constant it lost 13% of the proofs |

## The review's verdict

The bound is a proof in exact arithmetic, and an estimate in its rounding.

| Step | Standing |
|---|---|
| The remainder, with taps, shifts, shunts and capacitors; the factor of 1.06; the weights; the slack's kink and range | Proved |
| Voltage, flow and reactive limits; the rows of close limits; Gershgorin's diagonal form | Proved, at the linear state |
| The base solution's own mismatches | Measured for each snapshot |
| The responses, gains and form in single precision | Estimated. Real networks had 1.1e-6 of the 2e-6 allowed. Near resonances the true form reached 1.009 before the test of a common turn, and a gain that it lets through was 9% too low |
| That an exact solution lies near, and that a read finds it with no sketch | Not proved. The pending flow is of first order, as for a sweep. No read at the edge failed |
| The owner's skipped step | Estimated, from impedances that come from eight random draws. It reached half its tolerance in 32,000 outages |

Questions were aimed at each near limit, at single lines and at the form's worst rounding, and scaled to the edge. Each was
held against separately written equations in extended precision, and against the exact solution. The studies were `west-10k`,
`europe-13k`, `strained-62k`, `stitched-62k` with all its outages, and 24 synthetic ones. Their rows include runs from before the cures.

| Worst, over its tolerance | Questions | Bus mismatch | Tie flow, against the exact solution |
|---|--:|--:|--:|
| The studies' own questions | 277,000 | 0.83 | 0.36 |
| Those areas, at the edge | 102,000 | 0.85 | 0.47 |
| Random networks at the edge, after the cures, with tight limits, added capacitors or stiff links | 4 million | 0.88 | 0.95 |

No linear state had a violation or a plant past its tolerance, and none of the studies' own questions had one in the exact
solution either. At the very edge, the exact solution passed a voltage threshold by up to 4e-7 pu and a reactive limit by up
to 1.7e-5 pu. A sweep's tolerance allows the same. It never passed a rating.

A peer that probes can still find the edge. That is proportional to the nearest limit's margin, and its direction among the
ties hints at where that limit is. Before the bound, an interior rating changed nothing in an answer.

## The cost that was left

Sparing 65% of the sweeps did not spare 65% of the time, since those had been the cheapest. And with many ties or centers
the sweeps were never the larger part. For case_ACTIVSg70k, dense products and codes were two thirds of the batches.

| Step | Effect on that case |
|---|---|
| A diagonal form first, and only the lower triangle for the rest | 59% of the forms need no product (86% on a long list). They take half the time |
| No solve for the X-nodes' remaining error where the corrections were all but right | 63% of those solves are gone (90% on a long list). In 57,000 such outages, the skipped step was at most half its tolerance |
| A correction that rounds to zero is neither coded nor added | Half of that time |
| No sketch of the flows in a proved state | 14 bytes fewer, of about 150 |

CPU-seconds of the batches, at 8546caf and with the bound and these steps, side by side on a machine that was
overloaded. Two runs of one program differed by a tenth. The second column also has the areas' proposals.

| | Before | After |
|---|--:|--:|
| `continent-250k`, first snapshot | 139 | 107 |
| Every fourth of all outages of `stitched-62k` | 25.1 | 19.7 |
| `europe-13k`, two snapshots | 9.9 | 8.8 |
| `stitched-62k`, two snapshots | 11.5 | 12.3 |

So a short list of heavy outages gains nothing that I could measure. Its work is in the cases that need two evaluations.

## What lost, or was not built

| Idea | Result |
|---|---|
| Gains weighted by X-node, in place of the largest weight for the whole area (`experiments/lanes/weighted-gains.patch`, against 06012dd) | Nearly all the one-evaluation cases that case_ACTIVSg70k still swept were in areas with a weight, so I took that for the cause. It proved 0.3% more. They are the slice between the bound and the truth |
| A proof from the last exchange's state, by Cauchy and Schwarz in the same form | Counted, not built. 60% of the remaining sweeps are of an outage that the area has seen before, and 41 to 52% would pass. But half of those have a switched plant, whose output the base response moves by too much. The rest needs the form at the evaluated state, guard bands on all limits, and state at one replica, for about 7% of the batches |
| A start from the largest mismatches of the last exchange or snapshot, as an owner has (`experiments/lanes/held-curvature.patch`, against d6ae8ec) | It works: over five snapshots of `stitched-62k`, 65% of the repeated cases pass at once, against 17%, and there are 26% fewer sweeps. But finding the terms, spreading them and the forward solve that must follow take it all back: 12.7 and 14.4 CPU-s against 13.1 and 14.6. It would also keep 1 kB for each outage at every replica |
| Not asking a far area in an exchange that is unlikely to close | Its answer is now the cheap one, and only the middle exchanges of a sixth of the outages qualify |

Questions are four fifths of the batches' bytes and most of what is stored, so I tried codes for them, on recorded questions.

| Bytes for one outage and area | `stitched-62k` | Its long list | `europe-13k` |
|---|--:|--:|--:|
| Today: each angle against the one before | 176 | 99 | 184 |
| Against the mean angle | 183 | 105 | 219 |
| In each question's own singular vectors, sent with it | 162 | 92 | 179 |
| Over today's: from the one to four X-nodes that the equivalent suggests | 0.97 | | 1.13 |
| Over today's: from all earlier X-nodes, fitted to all of an area's questions, with the table | 0.68 | 0.78 | 0.47 |

The prototype's factor of 2 to 4 left out the basis. One for 128 outages costs nearly what it saves, and a start from
memory disturbs every X-node by itself. The last row could shrink what is stored, but only when sealing, at another dense
product for each state. None was built, so a snapshot's stored bytes have fallen by less than a tenth.

## A second derivation of the faint questions

A reviewer who had not derived them worked out the four terms again from the identity for a line's power, and compared them with `bound_slip`. All hold. The half
tie's term needs |d| ≤ 0.03 on that half, which the test of the diagonal form gives. The column for the slack past zero is taken to have no rounding, which holds
only while the owner's prediction uses the area's own values for it.
