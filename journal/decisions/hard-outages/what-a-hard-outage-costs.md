# What a hard outage costs

> Where did its seconds and megabytes go on large networks, and what is shared now?

## The problem

At commit `8546caf` the continuation gave its verdicts in few exchanges, but each was dear. Drawn studies with many ties
took 100 to 200 CPU-s a snapshot and were refused as late, one outage could take seconds in a row and send 15 MB, and on
`continent-250k` a third of the CPU went to 111 outages.

Profiles showed three different costs:

| Network | Where the time went |
|---|---|
| A backbone with 400 ties (`europe-13k`, drawn study 9) | A quarter to reducing the boundary system again, a quarter to solving all of it at every step of the owner, up to a third to finding Jacobian updates |
| Forty areas (`continent-250k`) | Half to areas that hardly felt the outage, but traced a curve for each point |
| One area of 10,000 to 25,000 buses (`strained-62k`, drawn study 20) | Half to sparse factorisations, most of them after a switch of limits inside one step |

All times below are from `solve_study --each` on a machine that was overloaded by other work. CPU-seconds of the same
run varied by a factor of two within minutes, so old and new were run at the same moment, and choices were made by
counts where that was possible.

## The result

Hard outages alone, before and after. The later runs include that day's changes to the following of the curve.

| Study | CPU-s | Slowest, CPU-s in a row | Most MB for one |
|---|---|---|---|
| `europe-13k` | 4.4, 1.9 | 1.24, 0.63 | 7.6, 2.8 |
| `strained-62k` | 16.8, 10.2 | 0.71, 0.39 | 0.6, 0.5 |
| A quarter of `continent-250k` | 16.0, 10.2 | 0.75, 0.46 | 0.8, 0.7 |
| A quarter of drawn study 9 | 25.0, 9.9 | 2.03, 0.39 | 10.3, 2.0 |
| A quarter of drawn study 16 | 23.8, 11.0 | 1.00, 0.53 | 8.3, 4.8 |
| A sixth of drawn study 20 | 29.2, 17.5 | 3.89, 1.77 | 2.6, 1.2 |

Of the 2,348 hard outages of all twenty drawn studies, the same number solve, 10 are undetermined where 14 were, and 11
pass 5 MB where 46 did, by 7.0 MB at most. Those take 16 to 27 exchanges, on the two studies with most ties.

## The boundary system

Two things had it reduced again in every exchange. Each outage began with a reduction of its own, although the lanes
had the same one. And an area of at most 100 buses always sent its whole Jacobian, which is right for a small network,
but six such areas in `europe-13k` made every exchange cost 70 ms. Now the owner has one reduction for everything, and a
move says whether the island is large.

The updates were added by the Woodbury identity at every step of the owner, with a pass through all fronts for each of
their columns. But the other areas are linear between exchanges, so their answer to the owner's X-nodes is one affine
map. `UpdatedReduction` eliminates the updates' weights once for each exchange, and a step then solves only the owner's
X-nodes and expands two columns.

What is left is the owner's own dense system, which is 906 rows for the backbone of `europe-13k`, 15 ms for each new set
of factors. Iterating on an older factorisation was estimated at 4 to 8 ms, being bound by memory, and would have to
guess the determinant's sign. It was not built.

## Updates

The dominant subspace was the wrong thing to refine. When voltages sag by 1% across a backbone, a hundred directions
change by more than the old threshold of 1%, and sending them all still left a mismatch that fell by only a third
in each exchange. Sending the directions of the last few steps makes the exchanges a Krylov method, and then a coarse
threshold does better than the fine one did.

| Every fifth hard outage of drawn study 9 | Exchanges, most | MB, most | Slowest, CPU-s in a row |
|---|--:|--:|--:|
| The last step, thresholds 0.03 and 0.01 | 482, 31 | 101, 10.3 | 1.7 |
| Four steps | 398, 28 | 76, 8.8 | 1.3 |
| Four steps, threshold 0.1 | 421, 20 | 37, 2.2 | 0.4 |
| Four steps, threshold 0.2 | 436, 27 | 36, 2.8 | 0.6 |
| Eight steps, thresholds 0.1 and 0.05 | 405, 19 | 42, 3.2 | 0.5 |

Eight steps with one threshold of 0.1 were kept. Sixteen changed nothing.

| Then, on 542 hard outages of nine studies | Exchanges | MB, most |
|---|--:|--:|
| As floats | 3,456 | 307, 7.1 |
| Directions in one byte, flows in at most two | 3,427 | 256, 6.0 |
| Without directions that change the step by under 0.03 | 3,410 | 234, 5.3 |

Rounding a direction costs nothing, because the flows are then solved for so that the update stays exact along the true
one. What remains is mostly the 24 to 32 bytes of voltages and flows for each row in each exchange.

Wrong guesses, each of which moved the exchanges by under 1%: that the rounding of the base Jacobian slowed convergence
near a nose, so that updates should be taken against what was sent; that areas on their base factors should send updates
too; and that the surroundings against which directions are judged should be stiffer.

## Areas that hardly feel it

| Option | Result |
|---|---|
| Leave them at their equivalents until the deciding exchange | Not built. A collapse takes two or three exchanges and both ends of its bracket decide, so there is little to leave out. |
| Newton's method on the factors at hand, for a move under 0.03 pu | Kept. It needs two or three solves and evaluations, where the tracer took four points with five solves each. It hands over to the tracer if the sign changes. |

Such an area was allowed factors that were 0.02 pu old, to save work. At 0.003 pu the counted work was the same (1,637
against 1,649), since a switch renews factors anyway, and 4 outages of 532 were undetermined in place of 7.

## Sparse factors

On the 25,000-bus area a factorisation is 1.8 million block products, 88% of them in the thousand rows with 16 entries
or more. But filling the matrix cost as much as eliminating it, in cache misses.

| Option | Result |
|---|---|
| Fill each row just before it is eliminated, take up to four rows of a supernode at once, and after a switch redo only the rows that it reaches | Kept. All factoring fell from 5.4 to 3.3 times the cost of the solves beside it, at the same number of steps. |
| The same from factors of a slightly older state | Kept, for large areas. A quarter fewer whole factorisations, and no more exchanges. |
| Corrector, tangent and slack in one pass | Kept. Rows are so short that three sides cost little more than one. |
| End the rounds of switching once one changes the step by under a tenth | Built and dropped: 4% less work, 1% more exchanges. The next step does the rounds that this one left. |
| Switches as a low-rank correction | Not built. A round switches tens of plants, and a whole factorisation costs only four or five solves. |
| Trace in a window of the owner's area | Not built. In the given order of pivots a window holds the dense top of the tree, and so most of the work. |

The slowest outages of drawn study 20 came from an area that went round one switchback ten times in a leg. A large area's
leg now ends after 24 steps, which took the slowest from 5.0 to 3.3 s and changed no verdict of 595.

## Memory, and paths that were missed

A replica kept 24 MB of points and 24 MB of factors, whatever its area's size. That was 4 GB over the 93 replicas of a
study with small areas. For an area of 25,000 buses it was some fifty points, fewer than the hard outages that can be
under way, and a missed point costs an exchange and the whole path again. Points are now kept by count, and few factors are.

Those repeats are still not counted in an outage's budget. If they were, a replica that fails could turn a verdict into
`undetermined`. They at most double the exchanges.

## Where to look next

- An area of 25,000 buses that folds when held at its X-nodes takes 25 exchanges and seconds for a collapse that lies
  inside it, because its owner's equivalents cannot show that nose. Handing such an outage to that area to conduct
  would make it two.
- With 31 areas and well over a thousand ties, each exchange is 30 calls, and each replica with a batch holds a reduction of tens of MB.
- The trial read of the owner's last state is a tenth of its time.

## The searches of a small network

`case300` in five areas has one series capacitor, so each of its 54 collapses was searched in full: 696 MB and 34 CPU-s. The first guess was
whole Jacobians, or whole paths sent again. It was the count of questions, nearly 9,000 for a collapse.

| Step | Questions | MB | Of that, Jacobians |
|---|--:|--:|--:|
| Limit states tried at a switchback | 343,000 | 405 | 62 |
| Drawn starts | 81,000 | 168 | 114 |
| Newton's steps and switches of the fallback | 47,000 | 92 | 61 |
| The curves themselves | 11,000 | 25 | 14 |
| Steps from drawn starts | 2,700 | 5 | 2 |

The last row showed a fault: 20,163 of 20,167 draws ended within a step. Their injections left out the conductor's own tie flows, so a start
was not on its curve. With that cured the draws are followed, and cost 250 MB more.

| Option | `case300` | Verdicts |
|---|---|---|
| **Ask only the area whose plant switches**, since nothing moves in the others | 696 to 445 MB, before that cure | The same in 15,201 hard outages |
| Stop both searches at 5 MB | 708 to 263 MB. In networks of 140 buses, a collapse fell from 65 MB to 15 | **One false collapse** in 304: 82000022 with `--more-buses 120`, `generator-81`, whose switchback is passed only after some tens of MB |
| Beyond any shown collapse, make only the attempts that 5 MB allow, and at least two | 692 to 298 MB | The same counts in 109,000 hard outages |
| The same, only among more than four hard outages | 692 to 348 MB, and 41 to 27 CPU-s | Likewise, but the kept case 855994 **loses three roots** beyond noses, and one even with eight attempts |
| **Stop the search beyond a shown nose after 64 exchanges** | 692 to 583 MB | The kept cases pass |

So a collapse of a small network is still not within 5 MB. The search at a switchback decides whether the curve ends at all, and cannot be
cut short without false verdicts. With 100 ties, the curve alone takes more, at a whole Jacobian for each step.
