# What the cluster adds

> What do the heap, idle cores and polling cost on a real list, and which allocator is best?

**Problem.** On `faults-65k` the replicas used nearly twice the solver's CPU time, and half of 32 cores stood idle.

All runs were on 4 Zen 5 cores of a machine that other work kept at a load of 40 to 150. One binary's CPU time varied by a
third, so the firm figures are shares of `perf` samples and counts. The allocator's rows are a second snapshot of every fifth outage.

## The heap

| Allocator | Samples in the program itself, % | Page faults | GB after the snapshot | Sum of the peaks, GB |
|---|--:|--:|--:|--:|
| glibc and slabs, trimmed every second | 70.4, with its slabs | 1,020,000 | 3.2 | 7.4 |
| tcmalloc 2.10, never releasing | 78.2 | 110,000 | 7.4 | 8.5 |
| jemalloc 5.3, one arena, huge pages | 73.6 | 150,000 | 4.9 | 8.6 |
| mimalloc 2.0 | 74.7 | 520,000 | 12.3 | 13.5 |

Each library took about 4% itself, and gained mostly by keeping memory. So I kept glibc, which holds least, and removed its two costs.
`_int_malloc` was 3.6%, in sorting freed vectors into cold lists, and the trims caused the faults.

| On a later commit | Solver, % | Allocator, % | Kernel, % | Page faults | GB after; peaks |
|---|--:|--:|--:|--:|---|
| Before, two runs | 55, 62 | 7.6, 6.8 | 20, 17 | 1,660,000, 1,360,000 | 3.4, 3.1; 7.7, 7.9 |
| A cache of 8 MB for blocks up to 512 kB; trims at doubling gaps; no mapping under 32 MB | 67 | 5.4 | 12 | 690,000 | 4.3; 7.9 |

The three were not measured apart: the allocator's column is the cache's gain, and the kernel's that of the other two. The price is a GB that stays mapped.

**Wrong guess.** I took the short list for the long one. On the whole list the workers' `_int_malloc` is still 3.5%, three quarters of it at the
largest center, in glibc's walk through the sizes of its free chunks. Two cures in `experiments/heap` ran once each, on `15a59e4f`:

| Second snapshot of the whole list | Workers' `_int_malloc`, % | Sum of the peaks, GB |
|---|--:|--:|
| As kept, a few commits earlier | 3.5 | 14.4 |
| The cache may hold a quarter of the blocks | 2.6 | 16.5 |
| Sizes that are round with glibc's header | 2.6 | 15.6 |

Neither was kept. The cure is an allocator with no such walk for large blocks, or fewer vectors of an area's length in hard outages.

## The other changes

| Change | By itself |
|---|---|
| An outage of several lines searches only from their ends, until it meets a part of the depth-first tree that is fed | `Bridges::cut_off` fell from 2.8% of the cluster to 0.01%. It gave the old search's buses for 12,000 outages of `faults-65k` and 300 random networks |
| Further workers start while the machine has idle cores | A center may use 32 cores in place of 18. **Not measured**, since no core was ever idle |
| The data folder's watch looks at two folders' times, and at all 21 files once a second | 41 lookups a second in place of 210 |
| Answered questions are kept by answerer | A tick tests each replica once, in place of once for each question. Not measured apart |
| `show` moves a JSON object's members when it grows, and formats only the rows that it prints | At the largest center `--area` fell from 0.58 to 0.34 s, and `--contingencies` from 0.45 to 0.25 |

## What remains

At `c28f2d9e` the solver's own functions are 65% of the samples on `faults-65k`. On `stitched-62k` three alternating runs took 12.5, 10.8 and 9.0 CPU-s
a snapshot, and 0.6.0 took 10.7, 9.4 and 11.0. So the aim of 0.6 times that is **missed**.

| Cost | Size | Next step |
|---|---|---|
| The protocol thread | 15% of `faults-65k`, and 25% of `stitched-62k`: 2.5 s for 26,000 packets. At 10 µs each, the floor is a tenth of that | Its profile is flat, so fewer messages and ticks |
| Points of hard outages, which stay cached after those have ended | 4 of the 9 GB that are in use with all outages of `stitched-62k` | Drop them when their answers are reported unused |
| Sealing a long list | 0.3 to 0.6 CPU-s at a lead, after the last outage. Idle threads share the packing | Pack each owner's states when its manifest comes |
| Building a network for each trial read or start | About 1.5% with all outages of `stitched-62k` | Left as it is. A trial must take the very steps of a later read |
