# The lanes as long loops

> Why did a schedule of long loops then beat that walk?

This replaces the single walk of [the lane kernel](the-lane-kernel.md), whose diagnosis was wrong.

## The problem

The walk was half of the lanes' time, and I had put that down to memory traffic. On a Zen 5 it took 50 ns for each bus
of a group of 16, where its arithmetic needs 13. A group of 4, with a quarter of the state, still took two thirds as
long. That points at the bus and not at its bytes: the walk had five short loops at each bus, whose lengths changed from
one bus to the next. The machine gives no branch counters, so mispredictions remain an inference.

## What was kept

A *schedule*, made once for a model, sorts the work so that each loop is long and has one body.

- The solves go by runs of 256 pivots, and within a run by height in the tree and length of row.
- The *trunk*, which the plants' outputs depend on, comes last. Where no lane needs a correction it is solved once.
- The equations go by stages of 64 buses. Each bus gathers its neighbours' voltages from a small array of *seats*.
- A passing evaluation needed a forward solve only to bound what its residuals would still do to the tie flows. The sum
  of their sizes, times the largest entry of *C A*⁻¹, bounds that too. That entry is 0.8 to 2.9 in these studies, and
  the bound is met in nine of ten passing evaluations.

Milliseconds are thread CPU time for the batches of one snapshot of `stitched-62k` with drifting loads, on one core
of a Zen 5 whose other cores were busy. They move by a tenth from run to run.

| Step | ms | Commit |
|---|---|---|
| The single walk | 5,400 | 37a03e7 |
| Long loops, with each line adding its current to both ends | 4,800 | |
| Each bus gathering its currents; X-nodes placed in SIMD; mismatches computed only where they can have closed | 3,960 | 3bfa4a6 |
| [Both slopes of the slack](fewer-exchanges-per-outage.md#the-slacks-kink) | 3,650 | 4845161 |
| Batches by reach, groups by last snapshot's iterations, fewer allocations, prefetch in the dense product | 3,150 | fb3916c |
| No forward solve where the bound holds | 2,700 | f265184 |

Before and after, side by side in one run of `solve_study`. Each is the mean of two or three snapshots after the first.

| 3,000 outages, ms | The walk | Now | Ratio |
|---|---|---|---|
| `stitched-62k` | 4,800 | 2,440 | 0.51 |
| The same with AVX2 alone | 6,280 | 3,310 | 0.53 |
| `synth:uneven` | 2,740 | 1,650 | 0.60 |
| `synth:trip` | 2,670 | 1,620 | 0.61 |
| `synth:heavy` | 2,490 | 1,540 | 0.62 |
| case9241pegase cut 14 ways, one cold snapshot | 670 | 430 | 0.64 |

For a bus in a group of 16, with nothing else in the cache's way, an evaluation now takes 18 ns, the forward solve 6 and
the backward solve 5. With AVX2 they take 31, 7 and 6. `synth:uneven` has 8.5 blocks of fill for each bus where
`stitched-62k` has 3.1, so its solves take 11 and 10. Solving a bus together with its parent, where their rows agree, took
15% off those and nothing off `stitched-62k`.

## What lost

| Idea | Result |
|---|---|
| Each line adds its current to both ends | 32 ns for an evaluation in place, against 25 for gathering. It has eight vector stores for each line. |
| Not storing the voltages of an evaluation that is expected to be the last (`experiments/lanes/unstored-voltages.patch`, against ac42a0b) | 2,790 ms against 2,760. |
| A single-precision pass for the square of the first step, in place of the first evaluation of a large disturbance (`experiments/lanes/second-order.patch`, against ac42a0b) | It works: 41 million buses evaluated became 30. But it saved 230 ms and cost 170, since its rounding spoils the bound above. |
| Stages of 32 to 400 buses; runs of 128 pivots to the whole area | Within 4% and 10%. |
| Anderson's mixing from another iteration; sorting another area's cases by slack or by voltage too | No change in the count of evaluations. |

## Wrong guesses

- **Memory.** With long loops, an area of 1,354 buses, which nearly fits the second-level cache, costs as much for each
  bus as one of 10,000. The quarter that I expected from storing no voltages was nothing.
- **A factor of three from the loops alone.** I counted 50 cycles for a bus from the vector operations. They take 110.
- **That the kernel was the whole job.** Half of the time was around it: dense products, sines, codes and the heap.

## What is left

The aim was a third of the time, and this is a half to two thirds. The other areas evaluate 40 million buses by groups where the
invariant needs 11.6, and the owners 9 million. Of those 49, about 15 are idle lanes: those that finish before their
group, and those of late exchanges, when a batch has a few outages left. Merging the late questions of several owners at
the area that answers would fill some, at the price of waiting.

## A second look, which found no large gain

A recount on `stitched-62k`, in millions of buses for each drifting snapshot, with a narrow group as 0.6:

| Evaluation | Other areas: by groups | Lanes at work, over 16 | Owners: by groups | Lanes at work, over 16 |
|---|---|---|---|---|
| First | 25.8 | 23.7 | 2.7 | 2.6 |
| Second | 15.1 | 11.4 | 2.3 | 1.6 |
| Later | 4.1 | 1.1 | 5.0 | 3.2 |

So the other areas' 45 million are the least 11.6, times 2.0 exchanges, times 1.5 iterations, times 1.2 for idle lanes.
Evaluations are 39% of the batches' time, the triangular solves 22% and dense products 10%. Nothing else reaches 5%.

Each change ran beside the unchanged program, with AVX-512 and with AVX2 alone. Two runs of one program differ by up to
3%, so small gains were read from the profile of the function concerned.

| Idea | Gain in the batches' time | Kept |
|---|---|---|
| Copying both parts of a kept voltage together | 1% | Yes |
| `-O3` for the folder | 2 to 3%, of which that copy is half | No |
| The second-order pass again, with a gain for each bus in the bound, so that its rounding spoils nothing | 44 million evaluations became 33, with 13 million passes. Nothing with AVX-512, 4% with AVX2, and nothing on `synth:uneven` | No |
| No check of the lines once an evaluation cannot be the last | 1 to 2% | No |
| Eight lanes at a time within each bus, which spares AVX2 about half its spills (`experiments/lanes/slices.patch`, against f1aed70) | 1% with AVX2 on a Zen 5. It was not run on a processor that has only AVX2 | No |
| Remembering a running mean of the corrections | 2% fewer bytes. It suits the benchmark's independent drifts, and would lag behind a trend | No |
| BMI2 for the bit codes | Under 1% | No |

I did not build regrouping. Copying a group's voltages takes about as long as an iteration, and the idle lanes of the
second evaluation are mostly in the one group of each question that has both easy and hard outages.
