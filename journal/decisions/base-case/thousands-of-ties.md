# Thousands of ties

> Why did a large case cut at random take so long?

## The problem

`stitched-62k` cut at random has 3,143 ties, and one area has 1,577 of them. With 100 outages it had not published after
7 minutes. case_ACTIVSg70k cut at random, with 1,570 ties, took 69 s.

Half of the profile was the dense product, so I set out to make the boundary system cheaper. The cause was elsewhere:
87 and 62 of the 100 outages left the fast path, and each then factored that system several times, at 1.5 s and 0.2 s.

They left because of rounding. A question's X-node voltages were rounded by the admittance of the tie. But a random cut
puts borders beside series capacitors, and an area that resonates with its half ties is up to 290 times stiffer than they
are. So the rounding alone left mismatches of up to 1e-2 pu, in every outage, however far away.

## Options

`solve_study` on the studies that `bench.validate` writes for `--cuts random --outages 100`, on a busy machine.

| Rounding by | Exchanges, at most | Leave the fast path: 1,570 ties | 3,143 ties |
|---|---|---|---|
| The tie's admittance | 9 | 62 | 87 |
| The largest entry in the X-node's columns of the equivalents | 9 | 2 | 17 |
| The same | 40 | | 8 |
| **Each entry's share of its row's error** | **One for every 64 ties** | **2** | **6** |

The largest entry is not enough where many columns add up in one row: two outages stayed at 2e-4 pu for 30 exchanges.
The outages that needed more than 9 exchanges closed their gaps slowly but steadily. An exchange of a whole batch takes
0.1 s at 3,143 ties, and the general path 5 to 12 s for one outage.

| CPU-s of the whole solve | Before | After |
|---|---|---|
| 1,570 ties | 46 | 8 |
| 3,143 ties | Never seen to end | 150 |
| 480 ties and 3,000 outages: the batches of three snapshots | 8.2, for 44.0 MB | 8.2, for 44.0 MB |

Every state of both cuts passes `--audit all`, within 7e-6 pu of the oracle's.

## What failed

| Guess | Result |
|---|---|
| An area in three pieces has an equivalent in three blocks | The pieces touch. The four largest areas have blocks of 1,571, 1,150, 1,067 and 905 X-nodes, so nothing is gained |
| The dense product needs blocking for the cache at this size | It runs at 89 GFLOP/s on 3,000 rows, against 100 on small matrices |
| The rounding of the equivalents slows the exchanges | Without it 6 outages left in place of 8, for nine times the bytes |
| Anderson's acceleration needs a longer memory | With depths of 3, 8 and 20, 6, 6 and 7 left, and the deeper ones took a quarter more exchanges |

The finer rounding also kept an outage of seed 2356560 on the fast path, whose state then read back 3e-4 pu out. Coarse
rounding had been hiding that fault of [the read](../results/reading-an-outage-back.md), and this change waited for its cure.

## What is left

Half of the 150 s is one outage with no solution, whose 48 exchanges each factor the boundary system anew. Seven areas
that all touch leave it no sparsity. Iterating on older factors was not built: a pass over the factors and the equivalents
reads about 0.5 GB, so I estimate that twenty passes would save half at best.

At many of those steps only two equivalents change, so I built a reduction of the others that is kept from step to step.
Such a step then took 0.4 s in place of 1.9 s. But every few steps a third area's equivalent changes, and the reduction
starts again. The outage, which the ladder had lengthened to 60 exchanges by then, took 101 CPU-s in place of 117. That
was not worth 100 lines and a threshold of size, and it was not kept.
