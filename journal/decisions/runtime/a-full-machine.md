# A full machine

> Why does a snapshot seem to cost twice as much in the cluster as in one process?

**Finding.** Mostly it is the machine. One binary took 7.9 CPU-s for `stitched-62k` on six threads of an EPYC, and 17.8 with all 32 of a like one busy. For
`faults-65k` it was about 128 and 300. I put that down to threads that share cores and caches; the virtual machine has no counters to show it. On the
same six threads, three replicas of each center cost 9.5 and 10.2 CPU-s, and one cost 7.3 and 7.4.

| Share of the CPU time on 32 threads, at `d6ac3032` | `stitched-62k` | `faults-65k` |
|---|--:|--:|
| Protocol threads | 14% | 7% |
| Disk and HTTP threads | 3% | 0.7% |

| The last replica has reached, ms | `stitched-62k` | `faults-65k` |
|---|--:|--:|
| The pin | 10 | 39 |
| The base case, with 3 to 13 threads busy for most of it | 119 | 255 |
| The equivalents | 160 | 325 |
| Their reduction | 185 | 457 |
| The outages, with the machine full for most of them | 686 | 12,346 |
| The seals | 767 | 12,859 |
| The decision | 776 | 12,869 |
| The read | 793 | 12,903 |

## What did not help

Each row is one or two runs with `experiments/transport/scheduling-on-a-full-machine.patch`, on `d6ac3032` with [the new heap](a-heap-on-huge-pages.md).
`stitched-62k` is the mean of nine snapshots. The first `faults-65k` of each series was the slowest, and that was always the unchanged one.

| Latency, s | `stitched-62k` | `faults-65k` |
|---|--:|--:|
| Unchanged | 0.88, 0.88, 0.91 | 11.2, 11.5, 11.2 |
| No further workers on idle cores | 0.95 | 10.4 |
| One worker for small areas | 0.94, 0.93 | |
| Nice 8 for small areas | 0.97, 0.90 | 10.3 |
| 16 or 12 workers for large areas | 0.91 | 10.3 |
| Workers' slices of 20 ms | 0.89 | 10.4 |
| Helpers for loops even on a busy machine | 0.88 | |
| Two batches under way at the largest center, in place of six | | 10.8 |
| Two hard tasks in place of eight while the machine is busy | | 11.2, and peaks of 12.5 GB for 14.8 |
| A protocol thread that waits for a worker's slice to end | 0.82 | |

None stands out from the noise but the last, which is one run and would slow every read. So latency follows the solver's CPU time.
Telling siblings of unused answers only twice a second would save 7% of a long list's messages, but keeps those details longer.

## What was kept

A seal picks its details and packs its two halves on idle threads, and a long loop asks for helpers every millisecond, not only as it begins. The first
took the time from the last manifest to the last seal of `faults-65k` from 549, 459 and 587 ms to 545, 338 and 473. The second was not timed.
