# The heap and the workers' priority

> Which allocator, and who yields to whom?

**Partly superseded** by [What the cluster adds](what-the-cluster-adds.md).
That entry has the later choices for the heap.

**Problem.** With default settings, 42 replicas on `stitched-62k` held 4.5 GB against a goal of 3, and took 340,000
page faults per snapshot. Only 1.2 GB of that is alive between snapshots.

All runs: `experiments/transport/compare.py`, 32 cores with nothing else running, the variants in turn, three rounds of
four or five snapshots back to back. Other tenants of the host moved times by about 15%, so memory and faults are firm
and small differences in latency are not.

## The heap

| Commit | Allocator | Median latency, s | Faults per snapshot | GB |
|---|---|---|---|---|
| 746218c | glibc | 1.79, 1.63, 1.52 | 340,000 | 4.55 |
| | glibc, 2 arenas, never trimmed | 1.81, 1.69, 1.68 | 28,000 | 3.38 |
| | mimalloc 2.0 | 1.69, 1.68, 1.62 | 1,240,000 | 4.09 |
| | jemalloc 5.3 | 1.70, 1.69, 1.48 | 200,000 | 4.57 |
| | jemalloc, 1 arena | 1.72, 1.71, 1.46 | 250,000 | 2.93 |
| | the same, returning pages at once | 2.29, 2.46, 2.15 | 4,700,000 | 1.18 |
| | jemalloc, 1 arena, huge pages | 1.55, 1.49, 1.51 | 41,000 | 3.30 |
| d118143 | jemalloc, 1 arena, pages kept 60 s | 1.73, 1.80, 1.61 | 150,000 | 3.06 |
| | the same with huge pages | 1.72, 1.84, 1.65 | 28,000 | 3.48 |
| | **glibc, 1 arena, never trimmed, huge pages** | 1.73, 1.46, 1.32 | 200 | 2.97 |

We expected to link jemalloc or mimalloc. What mattered was the number of arenas: each keeps its own high-water mark,
and tasks move between threads. Tuned glibc had the fewest faults, met the memory goal, was no slower, and needs no
library. Its huge pages can only be asked for in `GLIBC_TUNABLES`, so `tieline node` sets that and executes itself
again. It takes one arena per six workers; more than six workers on one arena's lock has not been measured.

## Priority

The first design ran workers as `SCHED_BATCH` at nice 10, so that messages would never wait for arithmetic.

| Workers | Median latency on 746218c, s | On d118143 |
|---|---|---|
| `SCHED_BATCH`, nice 10 | 1.72, 1.71, 1.46 | 1.61, 1.52, 1.77 |
| **`SCHED_BATCH`** | | 1.65, 1.81, 1.53 |
| As the other threads | 1.50, 1.40, 1.36 | 1.72, 1.84, 1.65 |
| Three workers instead of six | 1.52, 1.49, 1.47 (nice 10) | 1.43, 1.83, 1.48 |

The nice value bought nothing that these runs can show, and it gives a worker a ninth of the weight of any other
program's thread: beside compilers, at load average 120, a snapshot took 8 s. So only `SCHED_BATCH` stayed. Three
workers did as well as six while all 32 cores were busy throughout. Six stayed for studies with one dominant area,
which these runs did not cover.

On two cores that other work was also using, one run with equal priority took 23 s per snapshot. A second one, and two
at nice 10, failed to publish a snapshot. That says nothing about priority, and two quiet cores remain to be measured.

## Time slices and urgency

I guessed that long computations thrash the caches when they are time-sliced, and that critical steps wait behind other
processes' bulk work. Neither showed. `experiments/transport/scheduling.patch` on 56459b8 sets each thread's slice
through `sched_setattr`. `compare.py`, 32 quiet cores, three rounds of ten snapshots. Nothing was kept.

| Workers | Median latency, s | Workers' CPU-s |
|---|---|---|
| **Six, `SCHED_BATCH`, the kernel's slice** | 1.06, 1.08, 1.14 | 22.8, 23.7, 25.2 |
| Slices of 20 ms | 1.03, 1.10, 1.09 | 22.0, 23.6, 23.7 |
| The same for batch answers, 1 ms for all other steps, 0.3 ms for the protocol thread | 1.11, 1.06, 1.14 | 23.4, 22.8, 24.6 |
| The same, and nice 8 for batch answers | 1.08, 1.10, 1.12 | 23.5, 24.9, 24.6 |
| Three | 1.16, 1.10, 1.04 | 24.3, 23.4, 21.2 |
| The usual policy | 1.08, 1.09, 1.11 | 23.4, 23.5, 24.2 |

malloc and free are 7% of all CPU time. One run each on a busy machine found no allocator clearly better: against
2.53 GB, a larger `tcache` took 2.69, jemalloc 2.85 and tcmalloc 3.55, all within 4% of the same CPU time.

The slowest snapshot of ten was the third in all 21 runs, at 1.7 to 2.0 s, with the usual CPU time in the workers and
all of the excess before `outages`. So it comes from that snapshot's data, and not from scheduling.
`solve_study` on that snapshot at ff5717d shows one outage with no solution, `b19450`, taking 413 exchanges in a row,
145 MB and 12 CPU-s. In the study's second and third files without drift it takes 2 and 3 exchanges. The search of tangled limits
is newer than the timed runs, so their excess was smaller.

## Short slices for reads

Those runs looked only at publish latency. A read of `latest` during a solve wakes a thread five times or more, and each
can wait for a worker's slice to end. With slices of 0.1 ms for the protocol and HTTP threads, on 32 threads of an EPYC
under Linux 6.18, three alternating runs of about 410 reads each:

| | p90, ms | p99, ms | Median publish latency, s |
|---|---|---|---|
| The kernel's slice | 16.5, 16.8, 14.8 | 34, 28, 31 | 1.24, 1.23, 1.16 |
| 0.1 ms | 14.1, 13.4, 13.4 | 26, 30, 27 | 1.23, 1.23, 1.13 |

I had expected a factor of three. It was kept, and extended to the disk's threads, since a replica's first read of a
solution goes through them.

## jemalloc again

With the lanes faster, malloc and free were a tenth of all CPU time. And a worker that loses its core while it holds the
one arena's lock stops the protocol thread, which jemalloc's larger thread caches should make rare.
`experiments/transport/jemalloc.patch` on cd97c69, on the same EPYC, three alternating runs of 20 snapshots:

| | Median latency, s | CPU-s | `latest`, p90, ms | p99, ms | GB |
|---|---|---|---|---|---|
| **glibc** | 1.00, 0.92, 0.93 | 23.2, 21.2, 21.7 | 15.7, 14.3, 15.0 | 29, 27, 26 | 2.82 |
| jemalloc, 1 arena, huge pages | 0.95, 0.89, 0.93 | 22.6, 20.9, 21.9 | 11.3, 10.5, 13.7 | 19, 24, 34 | 3.03 |

It helps reads a little, and would spare the node its restart. But it hangs at start under libfaketime, with which the
history checker sets wrong clocks, and keeping monotonic clocks away from that library did not cure it. That check is
worth more than 3%.
