# What a node adds to the solver

> Where does a federation spend the CPU time that the solver does not?

**Problem.** On `stitched-62k` the 42 replicas of a running federation used 11.5 CPU-s for a snapshot, and `solve_study`
about 6. With all 96,621 outages they held 6.1 GB, where 5 were allowed.

All runs were on 32 Zen 5 threads that other work kept at a load of 40 to 200. The same binary took from 9.7 to 17
CPU-s, so the figures are shares of `perf` samples over all replicas. No latency was measured on a quiet machine.

## Where the time goes

| At `eb83854`, 3,000 outages | Share, % | Floor |
|---|--:|---|
| The lanes' and dense kernels | 46.5 | See [the lane kernel](../fast-path/the-lane-kernel.md) |
| The workers' other code | 21.5 | Nearly all of it the solver's. Settling, which each replica repeats, is 0.8 |
| malloc and free | 8.7 | About 3, for as many blocks: the first touch of a block misses the cache |
| Protocol thread, in the kernel | 6.2 | About 4: a `send` with its loopback delivery, a wake-up and a `recv` for each frame |
| Protocol thread, messages and protocol | 5.5 | About 2, without the copies and with parsing into arenas |
| Protocol thread, TLS and Asio | 3.4 | Under 1: the cipher itself is a small part |
| Workers, in the kernel | 4.2 | About 2. Page faults are 1, and the rest is switching |
| Disk and HTTP threads: zstd, SQLite, syncs, rendering | 3 to 5 | 1.5 |

The floors are estimates. I had expected CSV parsing, digests, rendering or the work repeated at three replicas to
matter. None showed above 1%. So at most a third of the time is the node's own, spread thinly. The rest of the gap is
probably the solver itself running slower, since 42 processes share the caches and cores: the kernels' share stayed the
same while the total moved by half.

## Small blocks

| Two alternating runs each | malloc and free, % | Workers' context switches in a snapshot | GB |
|---|---|---|---|
| glibc | 8.9, 8.4 | 12,300, 12,500 | 2.55, 2.52 |
| Slabs for blocks up to 1 kB, behind `operator new` | 6.3, 6.3 | 9,600, 10,000 | 2.58, 2.60 |

What remains is cache misses: on a block's header when it is freed, and on its link when it is taken. A prefetch of the
next block was added afterwards, and shows no gain that these runs can tell. Other allocators
[had lost before](heap-and-worker-priority.md). This one leaves `malloc` alone, so the tuning of the heap and its trims
still apply.

## Memory on a long list

I expected the seal to set the peak. Samples twice a second showed two peaks, and the higher came two seconds in. A
sampling heap profile put its largest part in the batches under way: 252 of them, for 32 cores.

| All outages of `stitched-62k`, each change on top of the last; one run of two snapshots | In the batches, GB | At the seal, GB |
|---|--:|--:|
| `0c3f308` | 6.1 | 5.3 |
| Two batches at a replica in place of six | 4.4 | 5.3 |
| Six again while cores are idle. Blobs are compressed in pieces, and manifests are not copied for the seal | 4.7 | 5.0 |
| Proved states share their exponents, which were 38% of the detail | 4.5 | 4.2 |

CPU time was 174, 165, 176 and 171 s, which is within the noise. What the smaller window does to latency on a quiet
machine is not known.

## Not built

| Idea | Might gain |
|---|---|
| The `latest` solution held in columns. Each replica that is read or scraped holds 10 MB of messages for 10 s | 0.45 GB on the long list |
| A seal in pieces, with the details on disk until then | Up to 1 GB, and memory that does not grow with the list |
| TLS on the socket in place of Asio's buffer pair, and frames without their five copies | 3 to 4% of CPU time |
| Fewer trims. From three seconds on they cost 0.4 million page faults on `strained-62k`, and 1.3 million on the long list | Up to 5% of those snapshots |
