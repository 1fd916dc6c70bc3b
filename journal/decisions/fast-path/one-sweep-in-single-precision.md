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
its rounding is under 1e-6 pu, and no threshold is near. That 1e-6 pu comes off the tolerance. The other buses, about 3%, follow in double precision, and only they are
searched for violations, once. The seats, the lines' own pass and the guess about drafting are gone.

Anderson's method takes its products from a signed sketch of 251 rows, so it keeps one whole array in place of two. A sample of the buses would have been cheaper, but its
products also measure how weak a case is, and a weak pocket may be two buses.

| Fast path, new over old, side by side on an overloaded machine | |
|---|--:|
| `stitched-62k`, three snapshots | 0.80, 0.86, 0.80 |
| `faults-65k`, two snapshots | 0.89, 0.93 |

The two changes were not timed apart. By the profiles, the sketch is about 2% of the fast path.

## Trial reads

In a resonant area each of the owner's outages had a trial read: 11.7% of the fast path for all outages of `stitched-62k`. A held solve in the lanes now comes first. It
costs 1.2%, and spares 3,182 of 3,893.

## Wrong guesses

- **A sweep at the cost of a draft.** It takes about 28 ns. Its samples lie behind the branches: the end of each bus's neighbours, and a station's shares and mode.
- **That the remembered curvature limits the owner's iterations.** Over a cold and a warm snapshot, scaling it by the square of the interrupted power saved 0.7% of the owners' sweeps.
  Four times as many terms saved 1%, and were not kept. Each iteration gains about 15 times, since the base factors are that far out beside the outage.
- **That weak cases hold up the later solves.** Sorting those by their gap, the weak first, saved 3% of them.

## Not built

| Idea | Estimate |
|---|---|
| Cells, with the true equations in some and a bound in the rest | A float step is out by 1e-7 of its size, which a stiff line between an open and a closed cell turns into 1e-3 pu. So stiff lines would open cell after cell, or the solves would need double precision, at twice the cost |
| Iterations in a window, between two whole sweeps | A window needs its ancestors in the elimination tree, where the factors are densest. About 30% of the owner's solves in an area of 20,000 buses, a tenth in one of 3,000 |
| Refilling a lane when its case ends | At most a third of the owners' sweeps. But taking a lane's voltages out reads all sixteen |
