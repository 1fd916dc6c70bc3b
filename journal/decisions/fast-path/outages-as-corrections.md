# Outages and reactive limits as corrections to one factorisation

> How do 3,000 outages share one factorisation?

## The problem

3,000 outages must each get a full AC answer from all 14 areas, in a few CPU-seconds. One factorisation of the whole
network takes 10 ms, so no outage can have its own. But an outage removes a line, and moves dozens of plants onto or
off their reactive limits, and each of those changes the Jacobian.

## Options

1. **A factorisation in each SIMD lane.** The block LU has a fixed pattern, so 16 outages can be factored side by side,
   and Newton's method keeps its speed near collapse. On paper: 150 µs an outage and factorisation in a large area, five
   or six of them for the owner, and again in every other area where a plant switches, which in a study with many plants
   at a limit is most of them. That is over 6 CPU-seconds before any residual is evaluated. Not built.
2. **Base factors, with limits in an outer loop.** Converge, switch, converge again. Each round of switching costs
   several sweeps of the area. Not built.
3. **Base factors, with limits settled inside each step.** A lost line is four extra sides, a switched plant one. Their
   responses are computed once and kept. A small dense system then predicts every plant's output, so modes are switched
   in that linear model until none wants to, before the step is taken.
4. **Every outage by itself on the general path**, which refactors the owner's area and confirms in lockstep. This is
   built, since hard outages need it; `solve_study STUDY --no-lanes` sends all outages there.

## Numbers

The first 200 outages of `stitched-62k`, thread CPU time on a busy machine:

| | CPU-s | MB between centers |
|---|---|---|
| General path | 18.3 | 96.1 |
| Option 3 | 1.1 | 1.2 |

With option 3 and all 3,000 outages, started cold:

| Sweeps of the area | 1 | 2 | 3 | 4 to 6 | 7 to 14 |
|---|---|---|---|---|---|
| Another center's outage | 38,103 | 40,259 | 6,078 | 255 | 0 |
| The owner, in each exchange | 1,550 | 1,685 | 797 | 2,084 | 402 |

Three outages failed in the lanes, and two of those have no solution. Over half of all groups had a plant switch in some
lane, so limits are the usual case and not the exception.

## Things that turned out simple

- **Islands need no change to the factors.** The lost line is taken out at its live end only. The island then follows
  the rest without acting on it, the matrix stays regular, and its residuals are masked.
- **A lost tie needs no change to the boundary system.** Its X-node stays, as the end of the neighbour's dangling half.
  What that gets wrong, the half's charging, is part of the correction that the neighbour sends anyway.
- **The first step needs no sweep.** At the base solution the only residual is the lost power, which is known.
- **An area with no tie needs no boundary system.** Its factors have a spring at the reference bus, and the slack takes
  the step that leaves that bus still. The 5,092 outages of case2869pegase as one area fell from 12.7 CPU-seconds to 0.6.

## What I got wrong

- I first let each side derive the rounding of an X-node's voltage from the tie's admittance. Two owners may declare
  that differently, and would then have checked different voltages while believing them equal. The question now states
  its own rounding. For the same reason it carries a hash of the equivalent from which the area's answer is counted.
- I sized batches by the owner's bus count, to bound one thread's job. The privacy audit showed that this told every
  peer the size of the area.
- A residual within tolerance is not always a small error. Random networks found three ways: a series resonance, a weak
  network, and a root with no bus left holding its voltage. A lane must now also show that its next step would be small.
