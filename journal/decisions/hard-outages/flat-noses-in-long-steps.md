# Flat noses and stalls in long steps

> How does a large network tell a switchback from a collapse, and why did its continuation stall?

**Partly superseded** by [One closing check for outages](one-closing-check.md).
Noses are no longer judged by their flatness.

## The problem

Random networks of about 300 buses get the large networks' method, and it was far less sure on them than lockstep is on small
ones: 130 false collapses in 8,822, and 913 solvable cases left `undetermined` in 1.86 million. Version 0.3.0 solved those that were sampled.

The figures below are for one list: up to four unsolved outages from each of 2,500 networks (`--random 71000000 2500 --more-buses 250`).
It began with 37 false collapses and 178 missed solutions.

## The missed solutions were no fault of the method

I took them for cycling limits, and meant to cure them with lockstep. But lockstep solved them in 13 exchanges with whole Jacobians,
and in 47, if at all, with low-rank updates. Long steps with whole Jacobians solved most of them too.

A plant beside a tie of 1e-4 pu changes its area's Jacobian by 1e4 pu when it switches. An update is exact along its
directions, which are rounded to six bits and are those of Z E, not of E's rows. What it misses of 1e4 outweighs the rest of the area.

| Each by itself, then kept | Missed, of 178 | Cost on `europe-13k`, `strained-62k` and `west-10k` |
|---|--:|---|
| Whole Jacobians always | 40 | Not affordable |
| Whole if a diagonal entry has changed by 3,000 pu; 1,000; 300 | 55; 55; 50 | None that could be measured |
| By 100 pu. Kept | 35 | |
| Then the relaxation as the fallback, in place of switching between solves | 18 | |
| Then the exchanges that the lanes did not use: up to 40, where it was 28 | 4 | |

The last showed that a survey's exchanges had never counted against an outage's 40. They do now.

## The false collapses are flat

In all 60 collapses that lockstep turned into solutions, no voltage had moved by 0.03 pu at the nose, and in 57 the tangent was under
0.04 pu for the whole outage. They are switchbacks behind series capacitors.

| At a flat nose | False collapses left | Exchanges at a true one |
|---|--:|--:|
| One brief attempt of the fallback just beyond it, as before | 25 | 9 here, 10 to 23 on drawn studies |
| Relaxation from the base state to the whole outage | 8 to 10 | 13 to 15 |
| Relaxation from the nose to 0.1 beyond, given up once a voltage has moved | 11 | 2 to 4 |
| Lockstep from the nose and its search of limit states, within 40 exchanges | 6 | 31, and 5 CPU-s on `strained-62k` |
| The same within 200 | 2 | 49 |
| Lockstep from the base state, within 200 | 1 | 57 |
| That with the search beyond a nose, as small networks have | 1 | 130, and 28 MB |

Real networks have flat noses too, and they are true: 125 of 400 collapses on four drawn studies have a tangent under 0.2, and
15 have one from 0.026 to 0.047. No method turned one of them into a solution. So lockstep is out of the question there, and
the old attempt was three quarters of one study's exchanges.

## What was kept

- **Large networks** probe a flat nose by the short relaxation. One drawn study's collapses went from 3,386 exchanges to under 700.
  A nose that is not passed, and whose tangent is under 0.02, is `undetermined` unless another area has met a fold of its own.
- **Modest networks,** with up to 500 buses in an area, take long steps first. A flat nose or a stall then gets lockstep from the
  base state, within 200 exchanges. Most of their outages never pay for it, which is why calling them small had lost.

## Wrong guesses

- That a bracket far behind the base case, at a share of -0.45, explained one false collapse. Refusing such brackets only found another at -0.07.
  The curve turns at the base state there, and the test for a nose that nothing has moved toward catches it.
- That one class of size would do for both. It does not: the sure method costs ten times the exchanges, and real studies have hundreds of flat noses.

## A flip of the sign is a switchback only if it is flat

A full audit of one drawn study (seed 16, `case_ACTIVSg10k`, `branch-9262`) found a published lower root: 0.80 pu, where the curve leads to 0.90.
The determinant had changed its sign with no area past a fold and no turn of the tangent, which the continuation took for a limit behind a
series capacitor. It had never asked how far the voltages had moved. Now such a point counts only within the length of a switchback from the last state
that held, and otherwise the step is taken again, shorter. That outage takes 9 exchanges where it took 7. Sampled audits had missed it.

## Only with a series capacitor

The second reader measured the modest class on public cases loaded toward collapse. `case2869pegase` in eight areas took 67 CPU-s and 199 MB where
long steps alone took 18 and 49, and lockstep changed no verdict. That case has no series capacitor, and so no switchback. A flat nose now goes to
lockstep only if some area has one. With the modest class off, the list above ends at 7 false collapses and 12 missed solutions; with it, at none of either.

`case1951rte` has such capacitors, and 198 collapses at 1.12 times its load. It took 493 CPU-s and 850 MB, for no other verdict, so the class needed a bound for each snapshot.
Lockstep is now kept for tangents under 0.1, in batches with up to four hard outages. That case takes 21 CPU-s on a busy machine and 29 MB, against 4 and 6 with no
lockstep. The list has 1 false collapse again.

That cured one outage and not its kind. 4,000 fresh networks of 300 buses had five more with a wrong root, up to 0.34 pu away, and some with the right sign:
Newton's method had passed two folds, or the move lay deep in another area, where the conductor cannot see it. What all had in common was one point past a
fold on the way. So a root that has strayed is no longer believed. A modest network takes it to lockstep, which gave the connected state in all five. A large
one goes again in steps of a quarter, and then to the relaxation: four connected states and one `undetermined`. On drawn studies 3 of 200 solvable
hard outages stray, and take 7 more exchanges each.

A full audit of 45 drawn studies found one more (seed 16, snapshot 2, `busbar-77254`): 0.79 pu, where plain Newton has 0.92. Its curve turns back at 0.005, and
the owner had followed it behind the base case and forward again. That now counts as straying too. The outage ends `undetermined`, since the relaxation finds neither root.

## What the bound on lockstep cost

| Fresh networks of about 300 buses | Solved, millions | Another root | False collapses | Solvable, but `undetermined` | Base cases refused |
|---|--:|--:|--:|--:|--:|
| `5b27991`, before all this | 1.86 | 0 | 130 of 8,822 | 913 | 119 |
| `ed9abe7`, lockstep for every doubt | 2.35 | 40 | 6 of 10,220 | 0 | 1 |
| `322b950`, strays doubted, and lockstep bounded | 0.95 | 0 | 11 of 4,089 | 69 | 0 |

So the bound gave back part of the gain. A bound on the work of a whole snapshot, in place of a count for each batch, is the next thing to try. The million
small networks at `ed9abe7` had no false collapse and no missed solution, 2 other roots and 11 lesser faults. One of those roots (180008730) starts within
0.002 pu of a fold, from which two curves lead forward. The other (80685945) lies beyond a true nose, 0.05 pu below plain Newton's.
