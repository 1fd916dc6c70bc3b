# Between the base case and the outages

> Who reduces the boundary system, on how many threads, and how do large equivalents travel?

## The problem

`europe-13k` took 4 s and 6.4 GB on the running cluster, and `continent-250k` 600 CPU-s, although one process solved them in
10 and 200. Timelines and profiles of the replicas showed three things that one process does not do.

| `europe-13k`, commit `8546caf` | |
|---|---|
| Every replica unpacked every equivalent and reduced the boundary system | 72 times 26 MB that stay, and as much again on the way |
| The protocol threads | 9 of 26 CPU-s |
| At 100 Mbit/s, the center with 454 ties sent its equivalent 23 times | 0.7 s in which nobody could start |

All times here are from one 32-thread machine that other work kept at a load of 20 to 130. Bytes, memory and counts are firm;
CPU times are good to a fifth, and latencies only where the two sides ran in turn.

## Who reduces

Most centers have one batch, so one replica of three conducts anything. Now a replica reduces when it is first given a batch.
The lead's request arrives before the equivalents do, so that costs no time, except at a replica that takes over a batch. All
still fetch the equivalents, which are small while they are packed.

With the intermediates of the reduction freed as soon as their parent has them, `europe-13k` went from 5.8 to 4.3 GB, and the
system time of its first snapshot, which is mostly the first touch of memory, from 18 to 10 s.

**What that broke.** Proposals came in the same afternoon, and an area needs its own reduction to make one. A replica without a
batch silently made none. One process has one replica to a center, so only the cluster showed it: a drawn study of 31 centers and
1,398 ties handed on 785 groups of hard outages in place of 136. I first blamed doubled batches, until a run with one replica to
a center and a count of the doubled ones showed that they could not explain a factor of six. Now a question that asks for a
proposal starts the reduction and waits for it. On such studies every replica reduces after all.

## Which tree

I expected a better order of merging to save much. The table gives GFlop for one owner, as means over six owners, counted from
the studies' ties. *a* and *b* are the two parts' X-nodes, and *s* those that they share.

| Merge first the pair with the least | `stitched-62k` | `europe-13k` | `continent-250k` | ACTIVSg70k, 52 areas | 100 areas, 8,000 ties |
|---|--:|--:|--:|--:|--:|
| **Result, *a* + *b* - 2*s*** | 0.09 | 0.63 | 1.26 | 2.62 | 19.9 |
| Front, *a* + *b* - *s* | 0.10 | 0.64 | 1.61 | 3.19 | 21.3 |
| Fill for each X-node, (*a* - *s*)(*b* - *s*)/*s* | 0.08 | 0.64 | 1.21 | 2.43 | 17.9 |
| Result cubed, for each X-node | 0.09 | 0.63 | 1.20 | 2.46 | 19.8 |
| Growth of the stored entries | 0.13 | 0.71 | 1.48 | 3.20 | 22.7 |
| *MB of the fronts; of the equivalents* | 3; 3 | 11; 15 | 23; 17 | 44; 34 | 186; 92 |

Nothing gains over a tenth, so the rule stayed. The last row also settled a larger idea: one tree for the whole federation, each
merger computed once by one center. An owner needs every front to find the X-node voltages of its questions, and sending them
would take 23 MB where computing them takes 40 ms.

What the tree does give is independent branches. It is now planned before any arithmetic, and idle workers take branches, row
blocks of products and column blocks of solves. The blocks are the same whether or not a helper comes, so results do not depend
on it. A caller never waits for a helper that has not begun.

The sparse factors of a large area are shared out too. Runs of up to 64 long rows form a panel, whose rows take out the rows above
it side by side. But at a load of 66 on 32 threads the base case of 95,000 buses took 5.3 s with helpers, and 3 s without in the
run before: a helper that loses its core holds up the caller. So workers are lent only while the machine has idle cores. No quiet
machine was at hand, so **the gain from the helpers has not been measured**.

## A crowded machine

120 replicas on 32 threads have hundreds of threads ready to run, and a protocol thread gets no more than its share. A snapshot of
`continent-250k` took over 900 replicas for silent and doubled 1,200 calls. A doubled batch takes all its hard outages with it, and
makes the next silence likelier. Now the least patience, and the tick with it, grows with the machine's ready threads per core, unless
the peers are far, and a lead waits up to 1 s more before it doubles a batch. On an idle machine nothing changes. One cold
snapshot each of the study of 31 centers:

| | Load | s | CPU-s | Sent, MB | Groups of hard outages |
|---|--:|--:|--:|--:|--:|
| One replica to a center, so nothing doubles | 113 | 28 | 105 | 459 | 136 |
| Three, with the growing patience | 167 | 53 | 363 | 1,318 | 792 |
| And every replica proposes | 121 | 25 | 165 | 720 | 254 |
| **And batches wait**, then up to 2 s | 77 | 15 | 111 | 457 | 149 |

The loads differ, so the last step's share is uncertain. A lower priority for the workers would cure the cause, but
[loses to other programs](../runtime/heap-and-worker-priority.md#priority). Telling the first replica's stand-in to stop was not built.

## Relaying

| Design | The busiest link carries, `continent-250k` | Hops | Why not |
|---|---|--:|---|
| Straight to every center | 16 MB | 1 | |
| **Large ones down a tree** | About 5 MB | 2 to 4 | |
| Each cut in 39 pieces, and each center passes its piece to all | 3.2 MB | 2 | Pieces of two siblings' copies may not fit together, and it needs a message that bundles pieces |
| Only the change since the last snapshot | About 6 MB, by a guess of 4 bits in place of 10 | 1 | No help to a first snapshot, and both ends must keep the last copy |

Only the first two were built; the first is commit `8546caf`. The combiner knows every center's ties, so the base names a fan-out
for each large equivalent, and every replica derives the same trees. `europe-13k` with one replica to a center, at 40 ms and
100 Mbit/s, from the base until the last center had every equivalent:

| | Five snapshots, ms |
|---|---|
| Straight | 700, 740, 470, 670, 690 |
| **Tree** | 460, 400, 340, 370, 320 |

## Where it stands

With the day's other changes to the solver, and still on the busy machine. Each is one run.

| | `8546caf` | After | Load |
|---|---|---|---|
| `europe-13k`, later snapshots | 3.5 s, 28 CPU-s, 5.9 GB | 2.1 s, 13 CPU-s, 4.9 GB | 22, then about 80 |
| `continent-250k`, second snapshot | Refused, 623 CPU-s, 29 GB | 20.5 s, 187 CPU-s, 24 GB | 130, then 165, with about nine cores to itself |

Its first snapshot was still refused at that load. It spends 52 CPU-s touching memory for the first time. A TLS connection holds
145 kB, which is 2 GB of that, and the protocol threads still take a quarter to a third of all CPU time.

## Tried or counted, and not kept

| | Result |
|---|---|
| A larger `tcache` in malloc, with or without fast bins | No less CPU, and 8 to 14% more memory |
| A base case's tolerance of 5e-6 pu in place of 5e-7 | The third exchange ended between 7e-7 and 5e-6 in 8 of 18 snapshots, so these would save a round trip. But it comes out of every outage's tolerance, and users see it |
| The combiner keeps a small area's Jacobian until it has moved, to spare a reduction | No change beyond the noise on four studies |
| No `mmap` in malloc, for factors of over 32 MB | No clear gain in time, and a tenth more memory |
| Blaming `continent-250k`'s 17 exchanges on the cold start | Wrong: `strained-62k` takes the same 17 in its third snapshot. The start lies past one area's own nose, and two attempts end there before the one from no load |

## A fault that this uncovered

Reducing later shifted the simulator's draws, and `ReplicaThatIsStartingHoldsUpNobody` failed. The cause was old. After a sibling
restarts, a replica voids the acknowledgements under way, and it then waited 50 ms for its retry. With 120 seeds, 46 showed that
delay. It now asks again at once, and none does.
