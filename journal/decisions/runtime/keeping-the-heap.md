# Keeping the heap

> When does a replica give its free pages back?

**Superseded** by [a bound on free pages](a-bound-on-free-pages.md).

**Problem.** Page faults and trims took 0.12 of the solver's own time on `stitched-62k`, and 0.17 on `faults-65k`. A replica trimmed whenever 25 MB were free in
a long snapshot, or 100 MB after one, and needed them again at once. The lanes' arrays came from `malloc` through Highway, so there were two heaps with a peak each, and
glibc's trims brought its pages back 4 kB at a time.

All runs are 42 replicas on five cores of a busy machine. CPU time varies by a tenth there, so costs are `perf` samples divided by those in the solver's own functions.

| A warm snapshot | Faults | Their cost | System time, s | Peak, GB |
|---|--:|--:|--:|--:|
| `stitched-62k`, before | 66,000 | 0.116 | 3.1 | 4.1 |
| Never trimming, over 8 snapshots | 205 | | 2.1 | 4.5, and rising with each new combiner |
| As kept | 250 | 0.012 | 2.0 | 4.2 |
| Every eighth fault of `faults-65k`, before | 179,000 | 0.174 | 9.5 | 6.3 |
| As kept, with a newer solver | 565 | 0.004 | 3.1 | 6.9 |

**Choice.** A replica keeps free pages up to its share of the memory that is still available to the machine or its control group. So a small machine trims as before, and
the more the replicas keep, the smaller the share gets. It also trims when it has grown to one and a half times its usual size, as after a turn as the combiner. The lanes' arrays come from
`operator new`. These three were not measured apart.

**Not built.** `MADV_FREE` would let the kernel decide. But such pages count as resident until then, so an operator could not tell what a replica needs.

**Tests.** `Limits.OfMemoryAreTheMachinesOrTheTightestGroups`, and those of `Heap`.
