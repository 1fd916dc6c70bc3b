# What must be tried before `no_solution`

> What must be tried before `no_solution`, and which areas need take part?

**Superseded** by [One continuation in place of the ladder](one-continuation-for-the-ladder.md).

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

## A second pass over the misses

Of the 17 seeds that were on record, 16 still failed at 4b5fd61. Eleven of those are cured. New ranges then showed more
causes, and the worst of them was the rarest.

| Kind | Cause | Cure |
|---|---|---|
| A read was 0.13 pu out at a bus, silently (1107062) | The short form is tried when it is saved. After the loss of a unit that trial used the base factors and the read fresh ones, and they reached different roots | The trial takes the read's steps |
| A read failed, had a wrong tie flow, or had the reference turned | It matched one sum along a pattern guessed from symmetry, and sometimes widened the gap tenfold | Transposed factors give true slopes; bounded least squares matches three sums and the reference angle. On 143484 a gap of 5e-2 pu closes to 8e-6, not 3e-2 |
| A read failed (839596) | Its exact solve did not converge, I take it just past a fold | It may stop at the result's tolerance |
| A base case had a bus near 0.1 pu (895644, 902290) | Newton's method converged where the oracle's fails, and the descent followed it | A root below 0.25 pu is no solution |
| False `no_solution` past a nose | The nose was seen through equivalents that then failed | The ramp runs again after a waking |
| False `no_solution` with no nose | The search was skipped on a guess, or a descent was cut off at 150 exchanges | It always runs; a descent has 300 |
| 1.1e-4 to 1.4e-4 pu out on the fast path | Buses moved three times as far as the X-nodes that are bounded | The bound is 1.5e-5, not 5e-5. No large study took an exchange more |

What I tried and dropped:

| Idea | Why not |
|---|---|
| 1,000 exchanges for every outage | case300 cut 14 ways went from 7,427 to 11,031 for its 57 collapses. In those Newton's method fails on half the limit states, and in a tangle on a tenth at most, so only a tangle gets the extra 500 |
| Leave the fast path at a sag of 20%, not 30% | It cures 214636, but sends about 8 more outages of each `synth:heavy` snapshot down the general path, for 1.4 s of CPU |
| Count a lane as slow from its eighth iteration | 214636 is still 1.5e-4 pu out |
| Keep half the budget for the second descent | It did not cure 910229, the one seed that it was for |

The hard outages of `stitched-62k` and `synth:heavy` take the same exchanges as before. The collapses of case300 cut 14
ways take 8,397, which is 13% more.

Seeds 800,000 to 919,999 were run before and after the first half of this work, and had not been looked at:

| Code | False `no_solution` | Lower | Inexact or bad reads | Solved by neither |
|---|---|---|---|---|
| 4b5fd61 | 6 | 4 | 7 | 155,215 |
| 89b7136 | 7 | 4 | 3 | 155,078 |

So the reads gained, and **the rate of false `no_solution` did not fall**, although the seeds that I traced were cured.
One seed, 910229, is a new miss: without its stale nose the descents are lavish, and spend the budget. In the others that
I read, the oracle often fails on a limit state that we solve, or takes a worst quarter that spans areas, and from there
the two walks have nothing in common. The later cures were followed by only 3 million fresh cases, with two false
verdicts, which is too few to show a change.

A method that does not switch at all came next: see [relaxing the limits](relaxing-the-limits.md).
