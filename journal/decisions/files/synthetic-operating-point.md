# Giving a synthetic network a solved state without a solver

> How does a drawn network get a solved state without a solver?

## Problem

A study is useless unless its base case solves, at any size and seed. The usual way is to draw a network, run a power
flow and mend what fails. The program holds no whole-network AC solver, on purpose, so that way is closed.

## Decision

Work backwards. Any voltages are the exact solution for the injections that they imply, so take voltages from a linear
estimate, round them, and derive loads, outputs and compensation from them. A plant is put at a reactive limit by
making its output the limit and moving its setpoint to the matching side. The estimate's error cannot make the state
wrong. It can only make the data look odd, because it lands in the loads and, at buses without load, in a shunt.

## Options for the estimate

- **DC flows, then a separate voltage profile.** Not built. On paper, a 110 kV line has a conductance near 8 pu, so
  0.005 pu across it moves 4 MW that the DC flow does not know of, beside a median load of 9 MW.
- **One coupled linear model in ln V and angle.** Chosen. In logarithms the first-order error vanishes at a bus that only
  passes power on, however far its voltage is from 1 pu. The matrix is symmetric quasi-definite, so Eigen's plain LDL'
  factors it. Eigen was preferred to KLU because it is compiled with our flags, without fused multiply-add.

Losses and charging are booked as fixed loads from the estimate before. The error left at the 18,429 buses without load,
at the default size and seed:

| Bookings | Median, MW | 99th percentile | Worst | Shunts with negative conductance |
|---|---|---|---|---|
| 0 | 0.34 | 5.6 | 21.7 | 1,289 |
| 1 | 0.13 | 5.4 | 26.5 | 2,047 |
| 2 (chosen) | 0.014 | 0.17 | 0.50 | 62 |

I had expected one booking to be enough. It barely helps in the tail.

## What failed

The first networks had voltages down to 0.83 pu. The steps, as the lowest voltage in a default study:

| Step | pu |
|---|---|
| Compensation at 220 and 400 kV only | 0.850 (the first bus found under 0.88) |
| Also at unloaded 110 kV buses | 0.874 |
| Transformer sites spread by district, not at random, with a tighter limit on each branch's drop | 0.863 (as above) |
| Reinforcing branches where the voltage is low, not only where the drop is large | 0.962 |

I blamed gaps between transformers, and spreading them did lift a 6,000-bus study from 0.884 to 0.935. At full size some
chain of lines was always long enough to sag while each link's own drop stayed within bounds.

With the first ratings (1.15 to 1.9 times the flow, and generous floors), 6 of 300 outages overloaded anything. With 1.05
to 1.6 and lower floors, 25 did.

## Checks

With an independent central Newton solver in SciPy, on a busy machine:

| Study | Made in | Base case | Snapshots | Sampled outages |
|---|---|---|---|---|
| Default | 1.8 s | 1 iteration; 864 of 5,759 plants at a limit | 10 of 10 solve | 80 of 80 solve, 5 overload |
| Load 1.5, a third at a limit, 1% collapse, a 4 GW trip | 1.6 s | 1 iteration | 4 of 4 | 39 of 40 |
| 40 areas, 250,000 buses | 10.6 s | 1 iteration | 2 of 2 | 4 of 4 |
| 6,000 buses, 300 outages, 1% collapse (before the last reinforcement step) | | 1 iteration | 10 of 10 | exactly 3 of 300 fail |

For equal files everywhere: a test pins a study's digest, and passes under g++ 12 and under clang 19 with
`-march=native`. The default study is byte for byte the same with glibc's FMA routines switched off. No other
processor family was at hand.
