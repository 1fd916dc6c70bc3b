# One sweep in single precision

> May single precision end a case, and what then limits the lanes?

## The problem

Evaluations were 27% of the fast path on `faults-65k`, and 32% on `stitched-62k`. An exact one took 50 ns for a bus of a group, and a draft 22 to 30.
Only an exact one could end a case, so a group had to guess when to stop drafting. A record of every lane's residuals in a warm snapshot showed what that cost,
in millions of buses swept by a group:

| `faults-65k` | Solves | Sweeps | If any sweep could end a case | And if no lane waited for another |
|---|--:|--:|--:|--:|
| Owners, first solve | 32 | 139 | 134 | 100 |
| Owners, later solves | 11 | 31 | 24 | 14 |
| Other areas, first question | 49 | 97 | 86 | 71 |
| Other areas, later questions | 55 | 124 | 112 | 83 |

## What was built

There is one sweep. It sums changes of flows, as a draft did, and keeps each voltage as two floats, as the exact one did. One test at each bus says whether the bus is *calm*:
its rounding is under 1e-6 pu, and no threshold is near. That 1e-6 pu comes off the tolerance. The other buses, 3 to 12% in these studies, follow in double precision, and only they are
searched for violations, once. The seats, the lines' own pass and the guess about drafting are gone.

Anderson's method takes its products from a signed sketch of 251 rows, so it keeps one whole array in place of two. A sample of the buses would have been cheaper, but its
products also measure how weak a case is, and a weak pocket may be two buses.

By itself, **this gains nothing that could be measured.** With both programs sharing one core, `stitched-62k` took 6.51 and 5.68 CPU-s before, and 6.50 and 5.68 after. The evaluations'
samples fell by 6%. It stays because its test of each bus is what gives [an anchor](later-questions-from-an-anchor.md) its near limits.

Three runs on different cores of the overloaded machine had shown 0.80 to 0.86, and I believed them for an hour. That was the cores' neighbours. On one shared core, like programs agree within 1%.

## All of this work together

That is this sweep, the trial solves below, the anchors, [the rounded estimates](estimates-in-single-precision.md), and the [search for dips](../../bugs/fast-path/connected-past-a-dip-in-the-lanes.md), which costs up to 5%.
The figures are the fast path's CPU time at 47ddeb75 over that at f227f93, from single runs on one shared core. The aim was a third.

| Study | Cold | Warm |
|---|--:|--:|
| `faults-65k`, the first 5,000 faults | 0.89 | 0.89 |
| `stitched-62k` | 0.93 | 0.97 |
| Every third of all its outages | 0.86 | |
| `continent-250k`, the first 3,000 | 0.84 | 0.85 |
| `areas-70k`, all of five owners' | 0.80 | |
| `members-120`, the first 3,000 | 1.01 | 0.97 |
| A synthetic study | 0.93 | 0.92 |
| The same with all devices | 0.90 | 0.87 |

The owner's own iterations are now 56% of the fast path on `faults-65k`, and no loop is over 18% of it. Only sweeping less of a large area can gain much more.

## Trial reads

In a resonant area each of the owner's outages had a trial read: 11.7% of the fast path for all outages of `stitched-62k`. A held solve in the lanes now comes first. It
costs 1.2%, and spares 3,182 of 3,893.

## Wrong guesses

- **A sweep at the cost of a draft.** It takes about 28 ns. Its samples lie behind the branches: the end of each bus's neighbours, and a station's shares and mode.
- **That the remembered curvature limits the owner's iterations.** Over a cold and a warm snapshot, scaling it by the square of the interrupted power saved 0.7% of the owners' sweeps.
  Four times as many terms saved 1%, and were not kept. Each iteration gains about 15 times, since the base factors are that far out beside the outage.
- **That weak cases hold up the later solves.** Sorting those by their gap, the weak first, saved 3% of them.

## What lost

Both patches are in `experiments/lanes`, against 47ddeb75. The second takes its variant and its distance as the macros `VAR` and `AHEAD`.

| Idea | Fast path, new over old |
|---|--:|
| `marks-near-thresholds.patch`: no double precision for a bus that is only near a threshold | 1.00 to 1.01 |
| With that, never merging a voltage's rest into its change | 0.99 to 1.01 |
| With that, no prefetching in the sweep | 1.03 to 1.07 |
| `prefetched-solves.patch`: prefetching in the triangular solves | 1.00 to 1.04 |
| The same for the buses in double precision | 0.99 to 1.01 |

## Not built

| Idea | Estimate |
|---|---|
| Cells, with the true equations in some and a bound in the rest | A float step is out by 1e-7 of its size, which a stiff line between an open and a closed cell turns into 1e-3 pu. So stiff lines would open cell after cell, or the solves would need double precision, at twice the cost |
| Iterations in a window, between two whole sweeps | A window needs its ancestors in the elimination tree, where the factors are densest. About 30% of the owner's solves in an area of 20,000 buses, a tenth in one of 3,000 |
| Refilling a lane when its case ends | At most a third of the owners' sweeps. But taking a lane's voltages out reads all sixteen |
