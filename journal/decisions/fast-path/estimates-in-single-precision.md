# Estimates in single precision

> What does the fast path spend where ties are many, and how much of that needs double precision?

## The problem

`areas-70k` has 52 centers and 3,351 ties. Dense products were 41% of its fast path, and an outage took 2.3 exchanges, warm or cold. The test of switching plants alone took 21%:
each outage that closed had plants in eight other areas, and each of their mixtures went through the owner's whole reduction, of 2 million entries in its responses alone.
The products already ran at 40 billion multiplications a second, so only fewer or narrower ones could gain.

## What was done

The figures are for all 6,000 outages of five owners, so that the batches are as in the whole list. Old and new ran on different cores of a busy machine, which can be out by a fifth. [The totals](one-sweep-in-single-precision.md#all-of-this-work-together) were taken on one core.

| Change | Its own gain |
|---|---|
| The plants' test and the estimates of the remaining error use a copy of the reduction in single precision. The test finds all outputs of a pass with one product for each area, and copies no steps for an outage | Most of the total below; not timed alone |
| The owner decodes each answer once. It had decoded a later one four times and coded it once | About 2%, by the profile |
| A response is transposed straight into its place, and a bus without a side is marked in place of being cleared | About 2% of `faults-65k`, by the profile |
| Tiles of five rows, since GCC spilled with six | 3 to 14% of a large product, alone |
| A warm solve notes its curvature once, not twice | About 1% of `faults-65k`, for 0.1% more sweeps |
| **The first three together** | **48.8 and 48.6 CPU-s to 40.5 and 39.5** |

The copy holds each front's inverse, already multiplied into the rows below it. Between two rounded products, a tie of 1e-7 pu would magnify the rounding to the size of the step.
It takes half the memory of the reduction itself. The questions and the tie mismatches stay in double precision.

## Members that lose their only plant

Of 98 hard outages in `members-120`, 20 left the lanes only because no plant of their owner still held a voltage. They now stay if another area holds one, which
keeps its own guard, and no bus has moved by 5%. In 17 more it is another area that loses its last plant. That area cannot know that the owner keeps one, without a new field.

## What lost, or was not built

| Idea | Result |
|---|---|
| No mixing of steps until some lane's factor is 0.15 | 2.3% more sweeps at the owners, which is what it saves |
| Forcing a strip into registers with an empty `asm` | A quarter slower |
| The plants' test from half solves, forward for the inputs and transposed for the outputs | Estimated from the profile: an area's path has over half of the reduction's entries, so it gains less than single precision |
| Short questions for quiet areas, in a basis for each owner | Not built. It is the one step that would cut the bytes, about 1.1 GB for a snapshot of `areas-70k`. It changes the protocol and the store |
