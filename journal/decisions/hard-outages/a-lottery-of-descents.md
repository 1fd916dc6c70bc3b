# A lottery of descents

> How can the ladder try thirty times as much in no more exchanges?

**Superseded** by [One continuation in place of the ladder](one-continuation-for-the-ladder.md).

[Three passes](relaxing-the-limits.md) had left a false `no_solution` in about one of four million random cases. Each had
cured its own seeds, and fresh ones came at much the same rate. The earlier ladder is commit 86d7e85, and all figures are
from `solve_study`.

## Too few faults to learn from

Six faults in a range cannot tell a good change from a lucky one. So I made 30 variants of the oracle, with other step
lengths and a noisy choice of the buses that switch, and gave them every case that we left unsolved in seeds 7,000,000 to
7,999,999. Some variant solved 39 of those 1.3 million. With the 10 on record, that made a set of 49.

It showed two kinds. In most, between 1 and 24 of the variants succeeded: a legal state exists, and finding it is luck.
In the others no limit played a part, and nearly all variants succeeded. Those networks are near a series resonance, and
our Newton steps, on equations divided by the voltage, head for another root than the textbook's.

## Options

| Option | Of the 49, still missed | Price |
|---|--:|---|
| Distrust every nose | 39 | Every collapse gets the long rungs |
| The same, with ten times the exchanges | 23 | 7,000 exchanges in a row |
| Replay the oracle exactly | Not built | Its damping and its worst quarter need sizes that may not cross, and it would copy one solver's luck |
| One conductor for each random descent | Not built | 32 times the messages |
| **Random descents that share their exchanges** | 5 | 100 exchanges, and work |

A single random descent solved a typical case 10 to 50% of the time, in about 45 exchanges. Ten times the budget did so
much worse because the search spent it near its first guesses. The lottery replaces that search. It needs one new kind of
question, which is a list of the old kind, and the abridging of paths had to learn lists.

Only two choices mattered. Over 44 outages, 16 draws were expected to miss 14.6 without sending a bus to its other limit,
and 7.5 with; and 20.4 if the mildest breaches never went first. Seventeen other settings, each on six sets of dice, moved
the count of misses by no more than the dice did.

## What it costs

| Outages with no solution | Before | 32 draws or 8,000 over the size, always | As kept |
|---|---|---|---|
| case300 cut 14 ways, 57: exchanges; the slowest; CPU | 9,998; 700; 2.9 s | 11,803; 594; 31 s | 10,312; 594; 8.5 s |
| case9241pegase cut 14 ways, 18: exchanges | 164 | 164 | 165 |
| `stitched-62k`, 12 snapshots: exchanges; CPU | 24; 1.44 s | | 24; 1.45 s |

The middle column is why a collapse far from its end gets three short draws at most. It is also the weak point of this
design: **a collapse in a large network gets no draws, and the random networks are all small.** Their rate of misses
flatters a large one. I kept the rule since a draw there takes longer than the rest of the snapshot, and the draws solved no
collapse in the six public cases that I tried. Twelve of the 49 were taken for collapses.

The check on 42 machines found what I had not timed. A snapshot with 1,000 times an area's load got the base case's lottery,
since its ramp never rose and so showed no nose. Its refusal took 215 exchanges and not 95, five times as long, and once missed
the deadline. A ramp that ends below half now counts as a collapse.

The number of draws was at first 4,000 over the size. Peers see it, and could have worked out the owner's count of buses to
within a tenth. The privacy audit did not notice, and I did only on reading the code again. There are now three classes.

## Faults of other kinds

A million seeds on the first version had one false `no_solution`, and these:

| Kind | Cause | Cure |
|---|---|---|
| The lower of two roots, at 0.50 and not 0.62 pu (7761323) | The fold lay inside another area, whose determinant nobody saw | Each area says whether its sign has changed |
| A lower legal state (751862, 5016510) | The base solution was past a fold, so its sign was the wrong one to compare with | Where it is low, the sign is taken with every plant released |
| A state from 0.94 to 1.10 pu replaced one from 1.00 to 1.04 (7609110) | "The higher wins" summed the voltages, so overvoltage paid for undervoltage | The more ordinary wins |
| A base case at the very nose was refused (6472736) | Factors 0.003 pu old converged at 0.55 a step, and polishing stopped after six | Factor again when a step gains too little |
| A base case was refused as a shortfall (4210932) | The root followed from no load was doubtful and overdrawn, and had the last word | It loses to one that has headroom |
| 1.4e-4 pu out, in an area alone (7226135) | No X-node's next step bounded the error | Such an area is solved to 1e-8 |

The next million had 156 faults, and nearly all were my own cure's. "The more ordinary wins" had halved the cases that end in
another state than the oracle's, which pleased me. But it also preferred 0.93 pu with a plant holding to 1.4 pu with all at
QMIN, which hid an overvoltage that the ramp leads straight to. Against a doubtful state the higher wins again. The rest:

| Kind | Cause | Cure |
|---|---|---|
| A base case at 0.55 pu, where two rungs had found 0.89 (8351366) | The ramp from nothing had the last word | The X-nodes' voltages decide. That also cured 7820560 |
| A shortfall at another root, at ordinary voltages (6818944) | Any solution that was not doubtful ended the ladder | Only the first rung's shortfall is believed at once |
| A legal state behind a nose at half the ramp (8440584) | It got three short draws, on equivalents | A small network gets the whole lottery |
| 1.7e-4 pu out on the fast path (8481874) | A sag of 10% made the base factors understate the error | Such a sag counts as weak. `stitched-62k` takes no exchange more |

A third million had 18, of which these were faults:

| Kind | Cause | Cure |
|---|---|---|
| 0.37 pu reported, though a rung had found 1.04 (9000620) | The island lay inside another area. To keep soaring voltages there I had let the doubtful state win the tie, but it may as well have sunk | An area says which of the two it is |
| A lower root from a base solution at 0.66 pu (9547771) | It fell by less than 0.08 pu, so nobody doubted it | Below 0.75 pu, 0.02 is enough |
| A base case with no regulating plant was refused (9010687) | Only undivided steps solve it, and the draws wanted a voltage held | Not if no plant could |

A fourth million had 8. Four were lower roots in networks whose base solution was at 0.61 to 0.87 pu, and one was a shortfall
in other limit states. So an outage now doubts a small fall from below 0.9 pu, the lanes leave one that ends below 0.7 pu,
and a small network looks past a shortfall. These are thresholds again.

The fifth million, on cc0f15f, had 12. Four were faults, all in one network whose base solution has a bus at 0.33 pu
(11768218). The oracle begins an outage with no slack, and we with the base case's; now every third draw does as it does.

| Million | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Networks with a false `no_solution`, shortfall or refusal | 1 | 1 | 1 | 1 | 1 |

Each was cured before the next range ran. So the rate is about one network in a million, where the same 7,000,000s had
had at least five, and it is not falling to zero. I leave out oracle roots that have collapsed, and one state that is legal only
within the oracle's band.

A sixth million, on the finished code (a22d83f), had two false `no_solution` and one result 1.4e-4 pu out, which are
[not cured](../../../docs/validation.md#known-misses). In both verdicts the oracle's Newton steps wander far before they converge.
In 12536117 all our draws fail. In 12731059 they all reach one root, which is a shortfall, so their starts are too much alike.
Built to give every network a large one's draws, the same million had five false verdicts, so most of the gain is not the
small networks' alone.

## What did not work

- For 7820560, whose base solution was at 1.99 pu, I tried draws from 1 pu, a first step of random length, and the ramp again
  after every waking. None found the outage's root.
- Letting a draw switch where a failed Newton solve had got to. Switching after the first step cured the case that it was for.
- A fold test for the base case, against the sign with nothing injected. In 8351366 it was the good root that had turned.

## The audit

It compared voltages only where the oracle had the same limit states, and it failed our higher twin root for lying within
0.03 pu of the oracle's lower one. Now every state that differs from the oracle's, or that the oracle lacks, is refined by
the oracle's Newton method and must move by less than the tolerance. That found 7226135.

The first version raised 100 false alarms. Beside a link of no impedance a plant is at its limit and at its setpoint to seven
digits, so its state must be read from its output too. And with every unit just at PMAX the oracle's Jacobian is singular.
A case that is past its nose by less than the tolerance has no exact solution at all, and is judged by its mismatches alone.

I left the rule that a state 0.03 pu below the oracle's is a fault, although what it still finds are
[second solutions](../../../docs/validation.md#known-misses) and not low-voltage roots.
