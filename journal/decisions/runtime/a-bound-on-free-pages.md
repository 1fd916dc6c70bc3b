# A bound on free pages

> How many free pages does a replica keep, which ones, and why was a first snapshot slow?

**Problem.** A replica kept free pages up to its share of all available memory. After `strained-62k`, 42 replicas held 5.5 GB with 0.65 GB in use. When one did trim, it gave back everything, and faulted all of it in again.

Runs are of the real program on five cores of a crowded virtual machine, with the 18 threads that a replica gets on 32. Like runs differ by a tenth in CPU time. They differ by a third in memory, since a stall makes a
center divide its batches among its replicas.

## What a page costs

| First touch of 1 GB | CPU-s |
|---|--:|
| Huge pages that were freed a moment ago | 0.05 |
| Pages of 4 kB | 0.28 |
| Huge pages that had been free for 5 s | **2.6** |

The guest reports its free huge pages to the host every two seconds, and the host takes them away. That is most of what a first snapshot costs here. One of `strained-62k` took 78 to 90 CPU-s on such pages, and 31 right after
another run, where a warm one takes 31 to 38. So a page that passes from one replica to another within a snapshot is cheap, and one that is given back between snapshots is dear.

## Choice

The heap counts the blocks on each huge page. After a snapshot a replica keeps what that snapshot needed and a quarter more. But it keeps no more free memory than its share of 2 GiB, or 128 MiB if that is more, nor more than a quarter of its share of what is available.
Beyond that, a page goes once it has been free for one sweep of 0.2 s. A block is cut from resident pages if there are any, since best fit alone would pass over those that were kept.

A replica with a machine of its own thus keeps all that it needs for any study here. Only replicas that share a machine give pages back.

| Each on top of the last | Measured on | Before | After |
|---|---|--:|--:|
| The bound, then at 96 MiB of whole pages | `strained-62k`, GB after warm snapshots | 6.3 to 6.9, or 4.3 to 4.8 in a run with no stall | 3.4 to 4.1 |
| | Their peaks | 7.1 to 7.8, or 4.8 to 6.3 | 5.0 to 6.1 |
| | `faults-65k`, GB after a second snapshot; its peak | 10.6; 11.7 | 7.7; 9.7 |
| Holes between blocks count as free, and the bound is 128 MiB | `strained-62k`, GB after | 3.4 to 4.1 | 3.1 to 3.5 |
| | `faults-65k` with all rows, GB after; its peak | 7.7; 9.7 | 6.2; 10.3 |
| Pages are faulted in once a model is ready, by its buses and outages | `stitched-62k` in three areas with one replica each: first snapshot, s, twice | 4.7, 5.0 | 3.7, 3.6 |
| | In 42 replicas, against `f248d520`, twice | 4.0, 5.7 | 3.2, 2.8 |
| What outlasts a snapshot comes from the C library's heap, and blocks of 9 kB from that of the small ones | `strained-62k`, GB of pages that blocks in use touch at rest | 1.62 | 1.28 |
| | A sixth of `areas-70k`, one replica a center, GB at rest | 9.4, with a profiler's 0.3 | 4.6 |

In the faulting runs the earlier program's first snapshots were 1.1 to 2 times as long as its warm ones, and now they are about as long.

**Costs.** Warm snapshots of `stitched-62k` took 13.7 CPU-s in the mean of six, and 13.7 before. Its two largest replicas fault in 0.3 GB again each time, and those of `strained-62k` 1.7 GB, which was 4% of one snapshot's samples.
A new federation holds 3.4 to 3.9 GB before its first snapshot, where it held 1.0. That includes replicas that will only stand by, so the first peak of `stitched-62k` is 4.4 GB for 3.1.

A replica that restarts in a federation with solutions faults nothing in beforehand. It first did, and `test_a_solution_with_millions_of_violations_is_read_in_bounded_memory` took that for the memory of its read. So its first snapshot is still cold.

**Wrong guess.** I took the heap's size at rest for free pages. Nearly half was holes: 2,600 blocks kept 0.8 GB. They were the outages' remembered corrections, each thread's scratch for factoring, and the arenas of the newest solution.

## Under a cap

The control group's files were stand-ins that a script kept current, with one cap for all replicas. So nothing was killed. A base case and six outages were checked in each run.

| First snapshot | Cap, GB | Peak | Largest replica | CPU-s |
|---|--:|--:|--:|--:|
| `faults-65k`, 8 threads | 7 | 6.9 | 0.67 | 212, for 239 with no cap and 18 threads |
| A sixth of `areas-70k`, 52 replicas | 16 | **16.2** | 0.69 | 270 |

The windows hold `faults-65k` to its cap at no cost in CPU time. `areas-70k` cannot go below about 0.3 GB a replica, which is a sixth of what the manual asks for. Of 12.6 GB that a profile found at its peak, 5.0 were
the owners' equivalents and reductions, and 3.2 the answerers' paths. Neither waits for room.

## What stands in the way of a lower peak

The peak is what is in use. A warm `strained-62k` has 3.3 GB: 1.3 at the owners of hard outages, 0.4 to 0.8 in the answerers' paths, 0.4 in batches, and 0.5 in models and base solutions.
Of 7.7 GB in `faults-65k`, 1.2 are the owners' kept voltages, 0.65 their responses, and 0.9 sparse factors.

| Not built | Why |
|---|---|
| Factors that share their unchanged rows | A new one changes 15 to 20% of its blocks, and differs from its first ancestor in 35 to 45%. In runs of 64 rows that is 65%, so it takes a pointer for each row, in every solve. It would save about a tenth of the peak |
| Fewer hard tasks while the cores are overfull | The capped run suggests 0.6 of the peak for no CPU time. But it may lengthen the tail, which five cores cannot show |
| Giving back parts of huge pages | It splits them, which [was the reason for this heap](a-heap-on-huge-pages.md) |

## CPU time

Nothing was gained. A warm `faults-65k` took 162 CPU-s as 42 replicas, and 100 in `solve_study`. By samples, 31 of the difference are threads other than workers, mostly the protocol's. Allocation is about 5, the workers' time in the kernel 4,
and the rest the solver's own functions, which run a fifth slower. Much of the protocol's part goes with the snapshot's length, which five cores stretch.

The stacks of `solve_study` show nothing to take out. The largest items are the lanes' sweeps and solves at 25%, dense products at 7% and trial reads at 5%. Building an outage's network and its impedances is 2%.
In `members-120`, whose snapshot took 93 s here, the review of estimates finds the missing centers anew at each replica, and the watch on the data folder looks at its files. Each would be about 1% of a snapshot on 32 cores.

**Tests.** `HeapBound`, `HugePages` and `CHeap`.
