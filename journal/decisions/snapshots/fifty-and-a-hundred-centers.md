# Fifty and a hundred centers

> What sets the time with many centers on small machines?

## The problem

Nobody had run 52 or 100 centers on separate machines. On paper the limits were the combiner's Jacobians, the equivalents that
go whole to everyone, and each owner's reduction of them. I expected to build low-rank blocks and a tree of centers. The studies
are `east`, `hundred` and `giant` of [the benchmark](../../../bench/README.md), and `continent-250k`.

## What the machines showed

One machine of 4 cores for each center's three replicas, 40 ms, 100 Mbit/s; about commit `2ed579d`, with the third and
fifth of the changes below. The times are one replica's timeline. The checks of the answers did not finish in the time given to them.

| Phase ends at, s | Base | Equivalents | Reduced | Outages | Decided |
|---|--:|--:|--:|--:|--:|
| `east`, three snapshots | 2.2 to 2.7 | 2.6 to 3.0 | 2.7 to 3.6 | 10.4 to 12.9 | 10.7 to 13.2 |
| `continent-250k`, second snapshot | 1.0 | 1.2 | 1.3 | 15.0 | 16.2 |
| `hundred`, first snapshot | 5.3 | 12.2 | 14.7 | 86.9 | 100.7 |
| `hundred`, second | 4.0 | 5.5 | 7.9 | 21.6 | 24.6 |

So my guess was wrong. Equivalents and their reduction take 0.5 s of 11, 0.35 s of 16 and 3.9 s of 25. The outages take the rest,
and for a different reason in each study.

| Study | What sets the time | Floor on 4 cores |
|---|---|---|
| `east` | One center's hard outages, 15 CPU-s. Nine tenths of a hard outage's conductor is the boundary system | About 4 s |
| `continent-250k` | The center of 25,768 buses and 6,499 outages: 19 CPU-s of batches and 13 of hard outages, an eighth of it the boundary system | 8 s, before any answer to others |
| `hundred` | Messages. One replica sent 214,000 in two snapshots, with 49,000 probes, and took others for silent 1,579 times. Connections broke 60 to 390 times at each machine. The tunnels took more CPU than a replica | Not found |

## What changed

Times are CPU times on a Zen 5 whose other threads were busy. No change was timed by itself on separate machines.

| Change | Why | Gain by itself |
|---|---|---|
| A replica gets all of up to four cores, in place of twice its share | Hard outages stay at their batch's replica. It had two threads, and the busiest machine of `east` was idle for 37% of the time | Not measured; at most a factor of two on that replica's outages |
| Where a host has few replicas, they trim later and map only blocks over 32 MB | A snapshot of over 3 s gave its matrices back each second. Clearing fresh pages was 11% of that machine's busy time | Not measured |
| A side passes only the fronts that it reaches, and all of an exchange's sides share a pass | An area's update lies in its own rows | A hard outage's exchange reduces in 6.8 ms in place of 15.1 |
| An update goes up the tree in its own rows | Two matrices of 6,700 rows by all updates were mostly zero | The whole preparation of an exchange takes 16 ms in place of 25 |
| A product with a narrow factor reads whole rows | Strips of 96 columns defeat the prefetcher | 17 to 22 GB/s in place of 13 to 15, with 8 columns |
| Over 1,000 ties, a base case does not repeat its path | Four exchanges sent 10 moves to each area | 8.6 MB in place of 9.6, all of it from the combiner's link |
| From that size on, spare threads unpack and apply the areas' Jacobians | 17 ms of each exchange of `east`'s base case | Not measured |

## The roofline

The dense product runs at 100 GFLOP/s on a core of its own and at 42 to 63 beside a busy sibling thread, so it is near the peak
of about 120. `east`'s reduction is 2.6 GFlop and takes 65 to 95 ms, against 50 at that rate; the rest is assembly. An LU of 400
rows runs at 30, and one of 100 at 10. A step between two exchanges reads about 18 MB of fronts in 1.4 to 1.7 ms, near what one core
got from memory. Only fewer bytes or flops would gain more.

## Tried or counted, and not kept

| Idea | Result |
|---|---|
| Low-rank updates in the base case, in place of whole Jacobians | Six drifted snapshots of `east`: 13 reductions in place of 23 and a sixth fewer bytes, but 41 exchanges in place of 33, and no less CPU at the combiner |
| A kernel of inner products, for up to four columns | No faster than the ordinary tile on whole rows: both wait for memory |
| Fronts in single precision | Not built. A turn of 0.1 rad would be out by 1e-8, which a tie of 1e4 pu makes the whole tolerance. Hard outages alone could use them, for about a tenth of their conductor's time |
| Low-rank blocks in the fronts | Not built. Rounding gives an equivalent full rank, and a batch's corrections are relative to exactly the rounded one |
| Keeping the unchanged branches when a hard outage reduces anew | Not built. That is a fifth of the conductor's time in `east`. I estimate that it would halve, for 90 MB of intermediates |

An area's factors set the cost of every sweep, so I counted other pivot orders. Each cell has thousands of blocks in one
triangle, and the GFlop of one factorisation of all areas.

| | `stitched-62k` | `east` | `continent-250k` | `giant` | Time to order `giant` |
|---|---|---|---|---|--:|
| **Minimum degree (CAMD)** | 196; 0.056 | 279; 0.173 | 884; 0.427 | 1,681; 5.6 | 0.07 s |
| Nested dissection (METIS), border last | 235; 0.083 | 328; 0.204 | 1,073; 0.634 | 1,686; 6.1 | 0.6 s |
| Exact minimum fill | 191; 0.051 | 267; 0.148 | 848; 0.352 | 1,486; 4.2 | 1.3 s |

Minimum fill saves 3 or 4% of the solves on public networks, for an ordering of our own that is 4 to 17 times slower. It was not worth it.

## A second run of `hundred`

Commit `5368c7b`, on other machines of the same kind, [refused both snapshots](../testing/earlier-speed-across-a-wide-area.md#what-limits-it) at a deadline of 120 s. So the
24.6 s above was one snapshot's luck, or something has got worse since; the two commits were not run alternately. Each snapshot's outages
ended at 90 to 99 s, and centers that had sealed by about 100 s got no decision in the 20 s left. The median machine counted 12,000 TCP timeouts
and 304 connections aborted on a timeout. That points to our own limit of 5 s on unacknowledged data (`unacknowledged_limit_ms`) as what
breaks the connections once the tunnels drop packets. A longer limit was not tried.

## What is left

- **`hundred`** is refused at a deadline of 30 s, and in the second run at 120 s.
- **The uplink** reads every busy socket each 2 ms and scans them all for each frame. With 299 peers that was about a seventh of a machine's busy time.
- **`east`'s base case** takes over 2 s on separate machines and 0.4 s in one process. I did not trace the difference.
- **`giant`** has not run on a quiet machine. On 32 threads at a load of 35 to 55, with all these changes, it published in 11.0, 11.9
  and 13.8 s, for 104 CPU-s each, and the check passed. The base case ended at 2.0 s and the reduction at 3.8. Its long rows, gains and
  bound are shared among idle threads, but its triangular solves and short rows are not.

On one machine of 32 Zen 5 cores, `9b43c2b` published `continent-250k` in 13.7 s cold, and then in 8.7 and 9.6 s: no better than `5b27991`. In one process its cold
snapshot takes 156 CPU-s where `c2c9d35` took 211, so a slower cold start on separate machines does not come from the solver's arithmetic.
