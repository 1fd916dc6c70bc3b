# The owner's iterations

> What makes an owner's solve shorter, and why is it not a window?

## The problem

The owners spent 40 to 60% of the lanes' CPU time, and in `continent-250k` one center spent a fifth of it all. Two thirds
of that follows the number of iterations: five or six for a group of 16, each over the whole area.

Work is counted in millions of buses evaluated by a group, with a narrow one as 0.6. The machine was so busy that times
varied by a factor of two.

## What the residuals show

After the first step, the sum of an outage's residuals is only 3 to 8 times the largest. So the nonlinearity stands at a
few dozen buses, even for a heavy list. Each later iteration gains about a factor of ten, because the Jacobian has changed
on the few lines that took the flow.

## Options

| Option | Result |
|---|---|
| A nonlinear window, solved along its paths in the elimination tree | Not built; see below |
| Residuals divided by the square of the voltage, or by the voltage; X-nodes that move in proportion to their magnitudes; mixing from an earlier or later iteration | Within 3% of the iterations on three studies. `experiments/lanes/scaled-residuals.patch`, against c281b24 |
| **Remember those few residuals, and add them to the next snapshot's first step** | Kept: the *curvature* |
| **Sort a cold batch by how far each outage moves the voltages at its ends**, and not by its power | Kept. The responses that this takes are needed anyway |
| Sort later solves by their gaps | No change |
| Regroup the lanes that are still moving | Not built. They have two iterations left on average, and moving them costs about that |

| The owners' first solves | `stitched-62k` | `strained-62k` | `europe-13k` | `continent-250k` |
|---|--:|--:|--:|--:|
| Third snapshot (second for the last), before | 6.5 | 9.8 | 1.7 | 118 |
| With the curvature | 5.3 | 8.3 | 1.5 | 99 |
| First snapshot, sorted by power | 8.6 | 13.0 | | |
| Sorted by voltage | 7.6 | 11.2 | | |

The curvature takes the first residual from about 0.1 pu to 0.002, which is a quarter of each outage's iterations. A group
gains less, since it waits for an outage whose plants have switched differently. 48 terms do nearly as well as 512, and
scaling them by the square of the lost flow made no difference. The X-nodes' own residuals would give another 5%.

My first version noted a plant's missing reactive power only if the plant had switched. One outage in five then gained
nothing: its plant passes the limit only by that very power. The evaluated outputs are now held against the predicted ones.

A good start hides weakness, so a weak outage remembers none.

**Why not the window.** Sixteen outages of a list of 3,000 lie all over their area, and the paths from their windows would
cover much of the factors' fill. Plants switch far from the outage, which only a solve of the whole trunk shows. I estimated
two or three whole iterations and six partial ones in place of 5.6: a third off the iterations in the largest areas, and nothing in
those of a few thousand buses. On the list of all outages the loops over the area are only 30% of an owner's time. The curvature
gets half of that gain with no second kind of iteration. A window would also help the first snapshot, and batches of
neighbouring outages would make it cheaper, but those are now sorted by their reach.

## Collapses

Past a fold every plant switches the wrong way, and hundreds follow. Each round factored them all, until the budget was
spent. In one drawn study that was 85% of the lanes' time, and all of it came before the general path could start.

| Seven strained studies, first snapshot | Dense work of failing solves, 1e9 | Good solves given up, of 2,453 |
|---|--:|--:|
| The budget alone | 369 | 0 |
| Give up at a negative determinant with 24 rows | 3 | 3 |
| **48** | 6 | 3 |
| 96 | 16 | 3 |

That study's batches fell from 4.2 CPU-s to 0.8.

## Memory

The voltages that wait for an exchange were 368 of the 890 MB of the busiest replica of `continent-250k`.

| Option | The owners' later solves, `stitched-62k` and `strained-62k` |
|---|---|
| Double precision | 2.1, 3.0 |
| **Their changes from the base solution, in single precision: half the memory** | 2.3, 3.3 |
| Keep none, and start again from the curvature | More than twice as many |

## Smaller changes

- The step of the X-nodes is a dense product, twice in each iteration. In single precision it took about 5% off the owners' time in
  `europe-13k`.
- A batch's groups and responses go to any spare threads. That saves no work, but a busy center no longer waits for one core.

## What it came to

These are the batches' CPU times in `solve_study`, with both programs running at once on a busy machine. They include
the other areas' bound. Runs of one program differ by a tenth.

| Batches' CPU time | Over 8546caf | Over 0.3.0 |
|---|--:|--:|
| `stitched-62k`, three runs of three snapshots | 0.94 | 1.06 |
| `strained-62k`, one run | 0.89 | |
| `europe-13k`, one run | 0.98 | |
| All outages of `stitched-62k`, two runs of two snapshots | | 0.89 |

The aims of 0.6 and 0.5 are far off. The owner's iterations were only a quarter of the whole, and I took a fifth off them. On
a heavy list the other areas still evaluate three times as many buses as the owners, and a third of all lanes are idle.
