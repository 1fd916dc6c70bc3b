# Cheaper hard outages

> How far is a hard outage from its roofline, and what halved its cost and its exchanges?

## The problem

The 50 hard outages of `strained-62k` took 10 CPU-s, three quarters of it in their owners and so on their critical
paths. The aim was a third of that. **It was missed:** they take 0.55 of it now, and networks with a backbone gained nothing.

No part of the profile was over 13%: factoring 27%, sparse solves 20%, evaluating 10%, the owner's dense system 8%, the trial read 7%.
All times here are from `solve_study --each` on an overloaded machine, where two runs at the same moment differed by up to 30%.
So choices were made by counts, and the times are of old and new side by side.

| Hard outages of snapshot 1, before and after | CPU-s | Critical paths, s | Exchanges of the collapses |
|---|---|---|---|
| `strained-62k`, 50 | 13.5, 7.4 | 10.3, 5.7 | 100, 53 |
| `stitched-62k`, 3 | 0.48, 0.29 | 0.31, 0.19 | 4, 3 |
| A day of busbar faults, 38 | 11.6, 6.4 | 7.5, 3.9 | 133, 89 |
| A quarter of drawn study 205, 47 | 18.5, 7.9 | 15.6, 6.5 | 168, 100 |
| `europe-13k`, 11 | 4.2, 4.5 | 3.1, 3.5 | 46, 44 |
| `west-10k`, 12 | 1.2, 1.4 | 0.6, 0.8 | 32, 30 |

## The roofline

An area of 9,290 buses and 118 X-nodes has 88,000 blocks in its factors, which is 2.8 MB. The work below is estimated
from those counts, and the last column from the profile.

| For that area | MFlop | Bytes read and written | At 100 GFlop/s; at 20 GB/s | Before |
|---|--:|--:|---|--:|
| A factorisation | 8.5 | 6 MB | 0.09 ms; 0.3 ms | 1.7 ms |
| Corrector and tangent | 1.6 | 3 MB | 0.02 ms; 0.15 ms | 0.5 ms |
| The dense system of 236 rows | 9 | 2 MB | 0.09 ms; 0.1 ms | 0.4 ms |
| An evaluation | 0.5 | 1 MB | 0.01 ms; 0.05 ms | 0.3 ms |

Nothing fits the 1 MB second-level cache, so bytes bound it, not arithmetic. With 25 linearisations an owner's floor is about 15 ms,
and 2.8 questions to 53,000 other buses add 12 ms. An outage took 200 ms, and takes about 110.

## What each change gained by itself

Counts are for `strained-62k` and for the quarter of study 205.

| Change | Gain |
|---|---|
| Rows stored in the order in which a solve meets them, sorted by height and length in runs of 1,024 | Solves took half the time. Factoring in postorder then got slower by more than that, until it followed the same order |
| That, with `PackedNetwork` and vector passes | 13.8 to 10.0 CPU-s on `strained-62k` |
| Only rows whose surroundings have moved by 0.003 pu are factored again | Whole factorisations 1,025 to 394, and 2,247 to 1,176; a fifth of the CPU. Only 5 to 10% of the rows move in a step, but the top of the tree is most of the work. At 0.009 pu there were up to 8% more linearisations. Study 205's solvable outages take 66 exchanges where they took 61 |
| Both sides of a nose in one exchange, then corrected where they stand | Exchanges 100 to 53, and 168 to 132. Linearisations 1,854 to 1,399, and 3,897 to 2,439. On two studies with many ties it saved 12% and 6% of the exchanges, and one of them sent 11% more bytes |
| A step that a limit turns back ends just behind its start | Linearisations 1,854 to 1,830, and 3,897 to 3,144. Such steps used to run a whole share down the lower branch, and were halved three times |
| A point before a nose is balanced only once its bracket is conclusive | 3% and 5% of the linearisations |
| A read keeps unmoved rows too | Whole factorisations 314 to 185. Each of 330 trial reads came back, as with whole ones |
| The probe of a flat nose ends when the owner's own area jumps | Study 205's exchanges went from 125 to 100, measured together with the next row |
| Factors renewed in place, an outage's first from the base case's, and no second linearisation of the start | Below the noise. Copies were 6% of the profile |

The trial read now also holds the reference bus to its angle. A distance does not see a whole area turn, and a read
beside a fold came back turned by 9e-6 rad.

## What lost

| Option | Why |
|---|---|
| Shorten a turned step at once, with no whole one first | Another 1 to 3% of the linearisations, but only the whole step passes a switchback |
| A stride past switchbacks that grows fourfold | An answering area that is lost among them still took the same 18 exchanges and 2 s |
| A nonlinear window in the owner | Not built. Its cut would add 100 to 200 nodes to the dense system, and its own factorisation costs as much as ten steps |
| Old factors through short steps in lockstep, in every area of a large island | It cost tangled base cases 1 to 4 exchanges. Only areas of over 500 buses keep them now |
| A trial read from the base factors | Not built. A real read has none, so the trial would not be the same solve |

## Wrong guesses

- That factoring ruled. With two thirds of the whole factorisations gone, the CPU fell by a fifth.
- That a leg was traced again in each exchange because it had no hint. It was the point beyond the nose that was thrown away,
  and then sought again from a step of 0.1 pu.

## Where to look next

- A backbone's owner factors its dense system, 906 rows in `europe-13k`, after every switch. A switch changes few of those rows,
  so the Woodbury identity would serve, and give the sign exactly.
- The top of the tree is eliminated row by row, at a tenth of the processor's peak. Dense fronts would suit it.
- The other areas solve the point beyond a nose to the full tolerance, although only its sign and a rough mismatch count.
- An answering area whose leg is `lost` is still asked again, several times.
