# What must be tried before `no_solution`

Two faults had one cause. The ladder skipped its dear rungs on a guess, so fresh random networks kept showing a false
`no_solution`. And where it did not skip them, it ran them with all 14 areas in every step, so one outage near collapse
took 72 exchanges in a row and set the 99th percentile. The earlier ladder is commit 37a03e7. All figures are from
`solve_study`; times are CPU time along the critical path, on a busy machine.

## What the oracle does when it wins

I expected to need the oracle's Newton iteration step for step: its damping, and X-nodes put back on their midpoints
after each step. That costs two exchanges a step. Printing its path on 13 known faults showed something else. Nearly
every solve on a winning path took 2 to 5 undamped steps. What mattered was the *sequence of limit states*: all
breaches, else the worst quarter, from two starts. In nine of the ten that were `no_solution` here, the search had
never been started.

So the ladder now contains that sequence, as the *descents*, and always runs them. One part cannot be copied. The
worst quarter of the whole network needs the number and sizes of each area's breaches, and those may not cross. The
descent guesses among the areas and comes back for the other guesses, which covers a worst quarter of one bus.

For that, labels of limit states had to compare across paths. They were ordinals along one path, and are now salted
digests. A peer learns a little more: that two outages of one snapshot left an area in the same states.

## Making it cheap

In the slow chains the other 13 areas did next to nothing. Over the 67 hard outages among all 96,621 of `stitched-62k`,
no step of any failing solve moved a neighbour's X-node by more than 0.011, but once (0.043). So the descents run
frozen, and an area is woken only on evidence. The rule for that took four tries:

| Rule | What it got wrong |
|---|---|
| Wake all when a frozen solution is not confirmed | Two outages a hair past the nose took 119 and 289 exchanges. Converging fully while frozen, and renewing instead of waking, made that 1 or 2 |
| Wake an area whose X-nodes moved by 0.03 | Plants on both sides of a series capacitor work against each other with almost no movement: 9 faults |
| The same, waking ring by ring, each pass with its own budget | 2,668 exchanges for one outage of case300 cut 14 ways |
| Trust frozen areas only past a nose, ask them once, wake at most twice, 500 exchanges in all | Kept |

The nose is the condition that makes a cheap verdict sound enough: a ramp that rose until a voltage gave way explains
the failure by physics that is local. With no nose, nothing frozen is believed. It is not a proof, and a few of the
misses that remain had a nose.

| | Before | After (1596c15 or later) |
|---|---|---|
| `stitched-62k` with drift, slowest outage (100 snapshots before, 200 after) | 72 exchanges, 22 MB, 795 ms | 7 exchanges; at most 2 MB and 166 ms |
| There, an outage with no solution, mean | 3.8 exchanges, 0.60 MB, 46 ms | 1 exchange, 0.26 MB, 44 ms |
| All its single outages, slowest | 250 exchanges, 154 MB | 3 exchanges, 0.6 MB |
| There, an outage with no solution, mean | 27 exchanges, 8.9 MB, 234 ms | 1.2 exchanges, 0.38 MB, 118 ms |
| `synth:heavy`, slowest (3 snapshots before, 40 with drift after) | 88 exchanges, 28 MB | 6 exchanges, 4.7 MB |
| There, an outage with no solution, mean | 2.1 exchanges, 0.36 MB, 133 ms | 1 exchange, 0.05 MB, 102 ms |
| case9241pegase cut 14 ways, no solution: mean; slowest | 16; 64 exchanges | 9; 95 |
| case300 cut 14 ways, no solution: mean; slowest | 97; 617 exchanges | 130; 500 |

The last rows are the price. Where areas are small, a collapse spreads over several, and the descents cost an exchange
for every step. A flat start also takes 5 to 25 exchanges more, once.

The search no longer depends on the number of X-nodes. A large network escapes it by showing a nose, not by its size.

Not built: remembering the rung that decided an outage last time, since the descents must run anyway; and several ramp
heights in one exchange, since the ramp no longer needs exchanges. What is left is the owner's own factorisations, a few
dozen of them.

## Faults that were not about limits

| Kind | Cause | Cure |
|---|---|---|
| Newton overshot where the oracle took 3 steps | The units stopped at their limits within a step, while the X-nodes moved as if they had not | Lockstep follows the slack to first order |
| Convergence at 0.87 a step, or NaN | A loop of ties of 1e-7 pu: single precision lost every other line | A second float for such Jacobians |
| The slack went back and forth for ever | It returned to a value at which a frozen area had falsely promised headroom | It returns there once, then to zero |
| A false `shortfall` | A higher root that was overdrawn beat a legal one | Any solution beats a shortfall |
| We solved a state in which the oracle fails, and so left its path | With no voltage held, dividing by the magnitude converges more often | Both outcomes are followed |
| A read failed in an area with no ties | The anchor collects all residuals, and had the tolerance of one bus | It has a tie's |

## The rate

Each row is a range of seeds that had not been looked at when that code was written, and holds about 6.4 million cases
for 120,000 seeds.

| Code | Seeds | False `no_solution` | Lower, by the present rule | Lower, by the earlier rule | Inexact or failed reads |
|---|---|---|---|---|---|
| 37a03e7 | 300,000 to 419,999 | 20 | not known | 12 | 8 |
| 7f930b9 | 300,000 to 419,999 | 13 | 2 | 11 | 5 |
| 55431b1 | 500,000 to 619,999 | 6 | 3 | 16 | 5 |

So false verdicts fell about threefold, and the kind is not closed. The counts are small, and the earlier figure of 5 in
639,000 was an unlucky range. Of the misses that I traced, most are a walk of 15 to 50 limit states on which the
oracle meets a legal one, or a damped Newton solve that wanders through 0.3 or 2.4 pu first. No procedure that differs
from the oracle in any rounding can promise those. The other way round, 34,456 cases in the last row are solved only here.

What I tried for the search, on base cases alone (100,000 seeds; unsolved by either side, 3,201 before): a way that
switches the worst quarter (3,955 against 3,648 without), breadth first (5,602), backtracking at every state (4,102).
Budget mattered most: 3,349 with 1,000 exchanges, 3,241 with 4,000. Trying the other limit first helped too.

Letting areas solve themselves first, where an outage touches two, saves 6 exchanges on a tie of `stitched-62k`. It also
doubles the cases that end in another legal limit state than the oracle's, to 1 in 1,700. I kept it.

## Two changes to the audit

**A lower legal state is not always a fault.** The audit failed any state 0.03 pu below the oracle's. The aim is that
an outage near collapse lands on the high-voltage solution, and that where limits allow two answers, ours obeys the
rules. Seed 56240 has ours at 1.0 pu with the plant holding its voltage, and the oracle's at 1.41 pu with it at QMIN.
Nobody would call ours the collapsed one. Now a lower state passes only if its limit states differ and every bus at
which it is lower is at 0.95 pu or above. Those are counted apart, and the table above gives both rules. Seeds 36870,
50055, 56240 and 62694 pass for this reason, and not because the solver changed.

**case300's branch-403 from a flat start was the tool's fault.** That outage darkens the reference bus. The bus that
replaces it is reported at its angle in the case, which `--flat` had set to zero, while the audit expected the stored
12 degrees.
