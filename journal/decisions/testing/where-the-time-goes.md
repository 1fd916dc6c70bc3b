# Where the time goes

> Each phase of the slowest snapshot, beside the limit. On one machine the cores are busy with outages, so each must do less.

## The problem

The benchmark gave each phase's mean end at the latest center. That hid the tail, and said nothing of what the cores did
meanwhile. `bench.timeline` now samples every replica from outside, and joins that with the phases in its log.
[The benchmark's README](../../../bench/README.md#where-the-time-goes) defines the columns.

Sampling every thread would also show waiting for a core. It was not built: a replica has over 25 threads, so 360
replicas would need about 10,000 reads for a sample. A machine that is over 90% busy tells the same.

## The limit

A limit is the larger of two bounds, plus the phases that cannot overlap the outages.

- **Work.** The fast path visits 317 million buses in groups of 16 for `faults-65k`. One visit moves 24 cache lines and needs
  60 to 120 ns, so with its bounds the floor is about 45 CPU-s. A true collapse needs about 15 linearisations of 4 ms, or
  60 ms. The messages that cannot be avoided cost their handlers' 30 µs each.
- **The chain.** Saving, opening, the base case, the equivalents, sealing and the ledger need about 0.13 s in a row among
  14 centers. The longest outage adds its own 60 ms, and its round trips.

The 45 CPU-s, the 15 linearisations and the 0.13 s are estimates from profiles of `fc607054` on Zen 5 cores. The cores below took
1.7 times as long for the same program (548 CPU-s for 327), so the limits are scaled by that.

| Study | Fast path, CPU-s | Collapses | Messages | Work over 32 cores, s | Chain, s | Limit, s |
|---|--:|--:|--:|--:|--:|--:|
| `stitched-62k` | 3.4 | 0.2 | 0.3 | 0.21 | 0.22 | 0.4 |
| `strained-62k` | 3.4 | 3 | 0.4 | 0.36 | 0.22 | 0.6 |
| `faults-65k` | 45 | 7.5 | 3 | 2.9 | 0.22 | 3.2 |
| `members-120` | 17 | 2 | 6 | 1.3 | 0.5 | 1.8 |

The fast path of the other lists is scaled from `faults-65k` by the number of outages. In `members-120`, every area's check of every outage adds 4 CPU-s.

## Before the speed work: `dbfc1bcf`, one machine

32 AMD EPYC cores, three replicas in each center, TLS and synced disks. Each table is the slowest snapshot of one run, whose
last base case and one outage passed the check. Times are from when the first replica heard of the snapshot.

| Study | Snapshots | Slowest, s | CPU-s | The same work, spread evenly, s | Limit, s | Times the limit | `fc607054`: s, CPU-s |
|---|--:|--:|--:|--:|--:|--:|---|
| `stitched-62k` | 8 | 1.38 | 28 | 0.88 | 0.4 | 3.5 | 1.38, 27 |
| `strained-62k` | 4 | 17.8 | 403 | 12.6 | 0.6 | 30 | 17.9, 377 |
| `europe-13k` | 2 | 4.5 | 49 | 1.5 | | | 4.1, 41 |
| `faults-65k` | 1 | 24.7 | 651 | 20.4 | 3.2 | 8 | 20.3, 548 |
| `members-120` | 1 | 21.4 | 600 | 18.7 | 1.8 | 12 | 20.2, 564 |

The four shares are percentages, up to the phase's nine tenths.

| Study | Phase | Half, s | Nine tenths | Last | Computing | Messages | Idle | Disk | The idle cores wait for |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| `stitched-62k` | Opened | 0.01 | 0.02 | 0.03 | 19 | 10 | 71 | 12 | The submissions' sync |
| | Base case | 0.25 | 0.25 | 0.25 | 14 | 3 | 83 | 1 | The largest area and the combiner, in turn |
| | Equivalents | 0.29 | 0.30 | 0.31 | 37 | 11 | 51 | 0 | The largest area's factors |
| | Outages | 1.25 | 1.25 | 1.28 | 72 | 9 | 19 | 0 | The last hard outages |
| | Sealed | 1.32 | 1.35 | 1.37 | 31 | 6 | 63 | 17 | Packing, and a sync |
| | Decided | 1.38 | 1.38 | 1.38 | 8 | 7 | 85 | 8 | The ledger |
| `strained-62k` | Base case | 0.38 | 0.38 | 0.39 | 10 | 3 | 87 | 0 | As above |
| | Outages | 17.5 | 17.7 | 17.7 | 66 | 6 | 28 | 0 | Chains of exchanges of hard outages |
| | Decided | 17.8 | 17.8 | 17.8 | 14 | 6 | 80 | 34 | |
| `europe-13k` | Base case | 0.63 | 0.64 | 0.64 | 8 | 4 | 88 | 1 | The combiner |
| | Equivalents | 0.69 | 0.70 | 1.14 | 27 | 12 | 61 | 1 | |
| | Outages | 3.8 | 4.3 | 4.3 | 33 | 6 | 62 | 0 | Hard outages, one step after another |
| | Decided | 4.5 | 4.5 | 4.5 | 9 | 5 | 85 | 4 | |
| `faults-65k` | Base case | 0.38 | 0.39 | 0.39 | 9 | 2 | 88 | 0 | As above |
| | Equivalents | 0.46 | 0.49 | 0.49 | 36 | 8 | 57 | 0 | |
| | Outages | 23.2 | 23.5 | 24.3 | 82 | 5 | 13 | 0 | The largest center's last outages |
| | Sealed | 24.5 | 24.6 | 24.7 | 43 | 7 | 50 | 4 | Packing |
| `members-120` | Base case | 0.59 | 0.61 | 0.61 | 21 | 15 | 64 | 32 | The combiner, and 360 syncs |
| | Equivalents | 1.04 | 1.66 | 2.27 | 62 | 21 | 17 | 1 | |
| | Outages | 20.5 | 20.5 | 20.6 | 69 | 22 | 9 | 0 | |
| | Sealed | 21.1 | 21.1 | 21.1 | 35 | 16 | 49 | 54 | 360 replicas' syncs on one disk |
| | Decided | 21.3 | 21.4 | 21.4 | 35 | 17 | 49 | 56 | The same |

The last column is read from the design and from profiles. The watcher measures only that the cores were idle.

**Why the last were last.** In the outages of `faults-65k`, `strained-62k` and `members-120` it is more work. The last replica
belongs to the busiest center, and had used 122, 21 and 65 CPU-s, against medians of 3, 4 and 0.5. In its tail the machine was
7 to 50% busy, so the tail is a chain, and no lack of cores. In the equivalents of `members-120` and `europe-13k` it is
a lack of cores: the machine was over 90% busy with the others' first batches.

**The tail among replicas is short, and that misleads.** Every center takes part in every hard outage, so even the median
replica ends with the slowest chain. The idle share of the outages shows the real tail: 13% in `faults-65k`, and 62% in `europe-13k`.

## What follows

The cores are busy, so each must do less: fewer outages off the fast path, and cheaper ones there. A third to two thirds of
`strained-62k` and `europe-13k` is waiting for chains, which only fewer exchanges cure. Outside the outages, the base
case is the largest phase, and it leaves over 80% of the cores idle.

## A question for separate machines

On one machine a round trip costs nothing, and the busiest center can use all cores. With a machine for each center, 40 ms
apart, is the time in the busiest center's work, or in round trips? That decides whether CPU or exchanges come first.
Fourteen machines answer it.

## Before the speed work: `311f6ffe`, a machine for each center

Fourteen virtual machines of 8 AMD EPYC cores, 40 ms and 100 Mbit/s apart, each with one center's three replicas. Their speeds
vary, and their traffic passes through tunnels on the same cores. The deadline was 60 s. The last snapshot's base case and one to three outages passed the check.

The limit adds eight round trips to the one-machine chain: four of the protocol, three of the base case and one for a batch. A hard outage needs
three more. The work is the busiest center's share of the floor, on its 8 cores.

| Study | Each snapshot, s | CPU-s of the slowest | The busiest machine's work, s | Limit, s | Times the limit |
|---|---|--:|--:|--:|--:|
| `stitched-62k` | 4.0, 2.7, 2.9, 2.3, 2.7 | 33 | 0.9 | 0.9 | 4.4 |
| `strained-62k` | 6.0, 45.1, 43.4, 15.2 | 462 | 12.1 | 1.1 | 41 |
| `faults-65k` | 32.5, after a first of 49 | 458 | 27.4 | 6.5 | 5 |

| Study | Phase | Half, s | Nine tenths | Last | Computing | Messages | Idle | Disk | The last replica |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| `stitched-62k` | Base case | 0.92 | 0.92 | 0.93 | 1 | 1 | 97 | 1 | Waited |
| | Equivalents | 1.07 | 1.11 | 1.11 | 8 | 3 | 89 | 0 | Waited |
| | Outages | 2.7 | 3.6 | 3.7 | 7 | 2 | 91 | 0 | Waited, on 0.1 cores, with no more work than the median |
| | Decided | 3.90 | 3.91 | 3.93 | 1 | 2 | 97 | 5 | Waited |
| `strained-62k` | Base case | 0.83 | 0.84 | 0.84 | 1 | 2 | 97 | 0 | Waited |
| | Outages | 35.4 | 44.6 | 44.7 | 8 | 1 | 91 | 0 | Waited, on 0.2 cores |
| | Decided | 45.0 | 45.0 | 45.0 | 1 | 2 | 97 | 2 | |
| `faults-65k` | Base case | 0.84 | 0.85 | 0.86 | 2 | 2 | 97 | 1 | Waited |
| | Outages | 29.6 | 30.0 | 31.9 | 12 | 2 | 87 | 0 | More work: 80 CPU-s, for a median of 3 |
| | Decided | 32.4 | 32.4 | 32.4 | 3 | 4 | 93 | 2 | |

The answer is both, by study. A long list is bound by the busiest center's cores, which were 84% full while the other thirteen machines idled.
The other two are bound by round trips. The base case alone takes 0.8 s, and one of `strained-62k` took about 14 s. Two of its four snapshots
would have been hurried at the default deadline of 30 s, which no run on one machine shows.

## After the first speed work: `048437f1`, one machine

The machine and the method are as before, in three runs that alternated with `fc607054`. Its first run was disturbed: its cores waited 400 s for the host's.

| Study | Slowest in each run, s | `fc607054` | Ratio of the medians | CPU-s | `fc607054` | Spread evenly, s | Limit, s | Times the limit |
|---|---|---|--:|---|---|--:|--:|--:|
| `stitched-62k` | 1.02, 0.93, 1.02 | 1.44, 1.26, 1.27 | 0.80 | 19, 18, 20 | 29, 27, 27 | 0.59 | 0.4 | 2.5 |
| `strained-62k` | 3.1, 2.0, 2.9 | 20.4, 3.6, 15.3 | 0.19 | 76, 49, 75 | 399, 72, 327 | 2.4 | 0.6 | 5 |
| `faults-65k` | 11.1, 12.4, 11.1 | 21.7, 19.9, 18.0 | 0.56 | 295, 337, 302 | 535, 541, 488 | 10.5 | 3.2 | 3.5 |
| `members-120` | 5.8, 5.4, 5.1 | 23.5, 22.7, 17.6 | 0.24 | 131, 125, 116 | 597, 633, 475 | 3.9 | 1.8 | 3 |

| Study | Phase | Half, s | Nine tenths | Last | Computing | Messages | Idle | Disk |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `stitched-62k` | Base case | 0.17 | 0.17 | 0.17 | 25 | 5 | 70 | 3 |
| | Equivalents | 0.21 | 0.21 | 0.21 | 22 | 12 | 66 | 0 |
| | Outages | 0.84 | 0.89 | 0.92 | 64 | 8 | 29 | 0 |
| | Sealed | 0.97 | 0.98 | 1.01 | 34 | 7 | 59 | 20 |
| | Decided | 1.02 | 1.02 | 1.02 | 10 | 13 | 77 | 11 |
| `strained-62k` | Base case | 0.24 | 0.24 | 0.24 | 14 | 4 | 83 | 2 |
| | Outages | 2.94 | 3.01 | 3.03 | 77 | 6 | 17 | 0 |
| | Decided | 3.12 | 3.12 | 3.13 | 16 | 13 | 71 | 14 |
| `faults-65k` | Base case | 0.22 | 0.22 | 0.22 | 14 | 4 | 82 | 2 |
| | Outages | 12.0 | 12.0 | 12.0 | 82 | 6 | 12 | 0 |
| | Sealed | 12.2 | 12.3 | 12.4 | 45 | 7 | 48 | 7 |
| `members-120` | Opened | 0.18 | 0.24 | 0.28 | 27 | 16 | 56 | 59 |
| | Base case | 0.57 | 0.58 | 0.58 | 16 | 16 | 68 | 21 |
| | Equivalents | 0.76 | 0.97 | 1.08 | 46 | 21 | 34 | 1 |
| | Outages | 4.64 | 4.64 | 4.73 | 67 | 16 | 17 | 0 |
| | Sealed | 5.16 | 5.18 | 5.18 | 36 | 16 | 48 | 48 |
| | Decided | 5.33 | 5.38 | 5.39 | 36 | 16 | 48 | 48 |

The last replica of the outages still has more work in each study: 1.5, 5, 52 and 25 CPU-s. The medians no longer compare, since most
replicas now only keep copies where a center shares a machine.

**What stands in the way.** The cores are still 72 to 88% busy during the outages, so it is work.

- `faults-65k` takes about 111 CPU-s in `solve_study` on the faster cores, and 300 here. The slower processor explains a factor of 1.7, and the protocol threads
  a fifteenth. About 90 CPU-s are not explained, and are the first thing to profile.
- A collapse costs 167 ms, and a third of that is the other areas' answers.
- In `members-120`, 1.2 s lie before the equivalents and after the outages, half of it with the one disk busy. That is a cost of sharing a machine.

[Separate machines](separate-machines.md#the-first-pass-after-delegates-at-3f79856e) timed nearly the same program.

## Four more studies: `3f79856e`, one machine

The method is the same. The first run of `fc607054` was disturbed again, by 131 s.

| Study | Slowest in each run, s | `fc607054` | Ratio of the medians | CPU-s | `fc607054` | Idle |
|---|---|---|--:|---|---|--:|
| `europe-13k` | 3.8, 3.6, 3.1 | 4.7, 4.0, 4.0 | 0.89 | 34, 31, 29 | 43, 40, 40 | 72% |
| `continent-250k` | 21.6, 18.3, 19.0 | 31.7, 26.2, 26.9 | 0.71 | 556, 465, 489 | 848, 721, 719 | 20% |
| `stitched-62k`, all outages | 6.2, 5.9, 5.8 | 10.7, 8.7, 8.7 | 0.68 | 165, 163, 158 | 281, 229, 228 | 15% |
| `members-300`, one replica | 10.2, 10.2, 10.3 | 45.8, 43.7, 40.4 | 0.23 | 231, 223, 233 | 992, 973, 807 | 30% |

The two long lists gained less than `faults-65k`, which was the one that had been profiled.

## After the second speed work: `23b0df18`, one machine

The method is the same, and no run was disturbed.

| Study | Slowest in each run, s | `fc607054` | Ratio of the medians | At `048437f1` | CPU-s | `fc607054` | Limit, s | Times the limit |
|---|---|---|--:|--:|---|---|--:|--:|
| `stitched-62k` | 0.97, 0.97, 0.94 | 1.39, 1.31, 1.25 | 0.74 | 0.80 | 19, 19, 19 | 30, 27, 27 | 0.4 | 2.4 |
| `strained-62k` | 3.1, 2.2, 2.9 | 19.1, 3.7, 16.6 | 0.18 | 0.19 | 79, 51, 73 | 437, 78, 371 | 0.6 | 5 |
| `faults-65k` | 12.3, 12.1, 10.6 | 22.7, 23.6, 21.1 | 0.54 | 0.56 | 359, 354, 305 | 615, 648, 582 | 3.2 | 3.8 |
| `members-120` | 6.2, 5.9, 5.5 | 23.2, 24.5, 20.1 | 0.255 | 0.24 | 134, 122, 117 | 657, 681, 557 | 1.8 | 3.3 |

These are the last replica's ends of the phases in the median run, in seconds, with the idle share of the cores.

| Study | Base case | Equivalents | Outages | Sealed | Decided |
|---|---|---|---|---|---|
| `stitched-62k` | 0.13, 82% | 0.18, 76% | 0.89, 24% | 0.96, 61% | 0.97, 71% |
| `strained-62k` | 0.22, 80% | 0.25, 66% | 2.83, 13% | 2.92, 62% | 2.93, 85% |
| `faults-65k` | 0.20, 84% | 0.25, 58% | 11.8, 5% | 12.1, 46% | 12.1, 80% |
| `members-120` | 0.55, 75% | 1.02, 26% | 5.23, 26% | 5.68, 41% | 5.92, 50% |

**On one machine, this work gained next to nothing.** The ratios moved by no more than they vary between runs. The batches of `faults-65k` had fallen by a sixth in `solve_study`, and
the cluster's CPU did not follow: its ratio is 0.58, and was 0.56. Its idle share fell from 12% to 5%, with a wider window of batches. More batches in flight may cost in the caches what the lanes saved, but that is a guess.

**What stands in the way.** The outages keep the cores 74 to 95% busy. On four cores the cluster's workers cost what `solve_study` does, so the rest appears only when all 32 cores
work. The next section profiles that.

## A profile of a full machine: `c495293e`

`perf record -e cpu-clock` sampled 32 Zen 5 threads that nothing else used. The host took about a fifth of them away meanwhile, and the machine has no counters of cycles or misses.
Each column is one run of one snapshot of `faults-65k`. That of `solve_study` is cold, which costs its batches about 7%, and its four threads ran beside a build.

| Sampled CPU-s | `solve_study`, 4 threads | 32 threads | 42 replicas |
|---|--:|--:|--:|
| Workers, outside the kernel | 114 | 154 | 160 |
| … dense products of wide strips | 4.9 | 5.8 | 6.5 |
| … the lanes' backward solve | 8.3 | 11.8 | 12.1 |
| … the owners' later sweeps | 5.8 | 7.9 | 6.3 |
| … sparse elimination, for hard outages and reads | 4.8 | 6.2 | 6.6 |
| … a sparse solve of one side | 2.9 | 4.2 | 4.8 |
| … copying | 2.5 | 3.4 | 3.8 |
| Workers, in the kernel | 7 | 21 | 14 |
| Protocol, disk and HTTP threads | | | 23, half in the kernel |
| **In all** | **121** | **175** | **197** |

**There is no gap that belongs to the cluster.** One process on 32 threads costs what the replicas' workers do, function by function. So they repeat little, and fill their lanes as well.
Nothing spins. The cluster adds its protocol threads, an eighth. The gap had been made of three things:

- The 50 CPU-s that were compared with the cluster's 354 are the batches alone. The 212 hard outages add two thirds as much again, and the 87 solvable ones cost as much as the 121 collapses.
- With 32 threads, arithmetic in the first-level cache takes 1.2 times as long, and passes over an area 1.3 to 1.5 times. That fits threads that share cores and memory, but no counter shows it.
- The benchmark's processor is slower, by the 1.7 above. 197 times that is 335.

Clearing new pages took 4 CPU-s of the second snapshot, and 33 of the first. The heap's own code takes 6.

A snapshot of `stitched-62k` took about 9.4 CPU-s at the workers and 3 at the other threads, where `solve_study` takes 6.3 on four. Its 0.8 to 1.25 s were not bound by work on
these faster cores, which idled or were taken away for two thirds of the outages. In the slowest, 0.23 s came before the outages and 0.11 s after them. On four cores the protocol thread has a flat profile too: writes to
sockets are a tenth of that thread, and waiting a twelfth. Tiny library functions show with up to 1% each, so it seems to wake with cold caches. Only fewer messages would cure that.

### What was tried on that profile

The machine was busy by then, and like runs differed by a tenth. So a cost is given in samples for each 100 in the lanes' kernels, which did not change. All of `solve_study` is about 300 of those, in the first 14,000 faults.
The patches are against `c495293e`.

| Change | By itself | Kept |
|---|---|---|
| Cholesky's factors by `multiply_add`, with the sides as further columns, in place of Eigen's (`experiments/linear-algebra/own-cholesky.patch`) | 4.3 to 1.6, less what moved into the products: under 1% of all | No. It landed, and was taken out: that is too little for a numerical kernel of our own in a guard |
| Free small blocks in bitmaps and arrays. Three quarters of `take_block` had waited for the next link of a list | In the cluster on `stitched-62k`, 16.7 to 13.4: under 1% of all. Nothing in `solve_study`, whose threads free their own blocks | Yes |
| A cache of large blocks for each thread (`experiments/heap/a-cache-for-each-thread.patch`) | 6.8 to 5.5, and nothing in the cluster | No |
| Elimination of two blocks in one vector, or with the next rows fetched ahead (`experiments/linear-algebra/wider-sparse-kernels.patch`) | 4 to 7% slower, with the variant drawn for each row | No |
| Two sums in a sparse solve's long rows, and fetching further ahead, in the same patch | 9% slower for one side, and up to 11% faster for three | No |
| The whole program for `x86-64-v3` | 304 for 294: nothing | No |
| Optimising at link time | 289 and 309 outside the kernel, for 294 and 296: nothing. Optimising by a profile was not tried | No |
| Subnormal numbers flushed to zero | Nothing | No |

These were counted, and not built. The border's rows are 45% of factoring, and a read needs none of them: 0.5%. An outage's impedances could start from the base case's: 0.8%.

**The window of batches.** On four busy cores, with every fourth fault, one federation changed between 2 and 12 batches at a replica with each snapshot. Twelve snapshots of each took 12.9 s and 13.6 s on average, and differed among themselves by 1.6 s.
Three pairs of whole runs took 39, 37 and 44 CPU-s, and 46, 42 and 41. So a window six times as wide may cost a twentieth, which these runs cannot tell from nothing. `73d8d708` only doubled its upper end, and stays. It was not timed alone on 32 cores.

**Wrong guesses.** I expected replicas to repeat work, and then the sparse kernels to lack wide vectors. Neither wider vectors nor newer instructions gain anything, so the code outside the lanes seems to wait for memory.

**The aims of 0.3 for `faults-65k` and 0.6 for `stitched-62k` stay missed.** No function has over 7% of the time, and tuning has about 1% left in any one of them. Halving the time takes fewer passes over whole areas, above all in the hard outages.

## The release: `2a24da06`, one machine

[The ratios](speed-of-0-9-0.md) have their own page. These are the last replica's ends of the phases in the median run's slowest snapshot, in seconds.

| Study | Opened | Base | Equivalents | Outages | Sealed | Decided | Idle | Times the limit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `stitched-62k` | 0.02 | 0.12 | 0.16 | 0.92 | 0.98 | 0.99 | 37% | 2.5 |
| `strained-62k` | 0.03 | 0.23 | 0.26 | 2.84 | 2.91 | 2.92 | 21% | 4.9 |
| `faults-65k` | 0.03 | 0.21 | 0.25 | 10.89 | 11.31 | 11.33 | 10% | 3.5 |
| `members-120` | 0.21 | 0.52 | 0.81 | 5.30 | 5.73 | 5.97 | 32% | 3.3 |

The outages are three quarters or more of each. In the two studies with a third of the cores idle, the longest hard outage probably sets the end.
