# The tail of a list

> Where are the 90 CPU-s that the cluster seemed to add, and what fills the cores that idle at the end of the outages?

## The unexplained CPU time

`faults-65k` took 111 CPU-s in `solve_study` and 300 on the benchmark's 32 threads, whose processor explained a factor of 1.7. So both ran on
the same four cores of a busy machine, one after the other, with every sixth fault.

| A warm snapshot, CPU-s | Workers | Protocol threads | Others |
|---|--:|--:|--:|
| `solve_study`, the mean of three | 23.2 | | |
| 42 replicas | 24.8 | 6.1 | 1.1 |

So the replicas repeat next to nothing. The whole list took 154 to 162 CPU-s at their workers, on those cores. The 111 were from a quieter hour, and the rest is
[a full machine's](a-full-machine.md) slower threads. In `continent-250k` the largest item that is not the solver's is
clearing new pages, at 4% of the workers. The protocol's share is a fifth here and a fifteenth on 32 threads, since much of it goes with the time.

## The rig

Four cores cannot show a tail. `experiments/recovery/strikes-on-measured-cores.patch` runs the real replicas in the simulator on 32 cores, where each job takes 1.5 times the CPU time that it took to
run. It prints the chain of jobs that a snapshot waited for. Messages cost nothing there, and no two cores share anything. **None of the following was timed on 32 real cores.**

## A short list

In `stitched-62k` all batches start at once, and up to 90 threads can run. The last to end is a large center's batch of four to eight exchanges, whose
first steps ran at half speed and without spare threads. With both it would take 0.22 to 0.31 s in place of 0.38 to 0.49, so I expected priorities to gain a fifth.

| The mean of three snapshots | ms for each CPU-s |
|---|--:|
| As it is | 58.4 |
| Long chains go first on the whole machine, with spare threads | 56.4 |
| So do the large owners' steps | 58.4 |
| And their answers | 56.5 |
| No order, but those steps get spare threads on a full machine; and the answers too | 56.8; 54.8 |

Even these ideal priorities gain at most 6%, which is near the rig's noise. There are several such chains, and what they pass becomes the tail. Nothing was built.

## A long list

The largest center of `faults-65k` has the machine to itself for the second half. Its window followed a load of 1 and ended at 18 batches, so 19 to 40 threads could run.
The loss below is the snapshot's time, less that before the outages and its CPU time over 32. It includes 0.1 s of sealing. Each figure is one snapshot of 5 to 8 s.

| | Loss, s |
|---|---|
| As it was | 0.43, 0.32, 0.33 |
| Batches start in the order of last time's durations | 0.43 |
| **The window follows a load of 1.5, up to 36 batches** | 0.21 |
| Both | 0.04, 0.32 |
| The wide window, and a narrower one for small centers | 0.24, 0.15 |
| All three, with the durations divided by the load | 0.42 |

Only the window was kept, for about 0.15 s. It also lets two replicas fill the machine. The order gained nothing that lasts (`experiments/recovery/longest-batches-first.patch`).
By the clock, early batches seem long because the machine is crowded. Corrected for that, the tail was another center's hard outage. Any late batch may find one, and it takes 0.4 s.

With the wide and narrow windows and the order, a replica of the largest center was struck in forks of a snapshot that took 7.56 s:

| s | Its first replica paused | Its second killed |
|---|--:|--:|
| At 3.5 s | 7.34 | 7.26 |
| At 5.8 s | 7.88 | 7.51 |

Before these changes, a pause 0.5 s before the end had added 0.56 s to 5.96. On four real cores, one at 20 s of 50 added nothing that shows.

A shorter list has a larger share under way, and a batch is not checkpointed before its fast path ends. These are single runs of the kept code on four busy cores, where the
largest center's first replica was struck at about two thirds. **So the aim of a fifth is missed there.** The calm snapshots have other readings.

| s | Calm | Paused | Killed |
|---|---|--:|--:|
| `stitched-62k` | 3.0 to 4.3 | 4.1 | 4.8 |
| Every sixth fault | 7.1 to 10.1 | 11.0 | 9.1 |

## Protocol threads that do not preempt

`experiments/transport/messages-in-bulk.patch` had won four pairs on 32 cores. It ran again on three, alternately.

| | As it is | In bulk |
|---|---|---|
| `stitched-62k`: the protocol threads' CPU time over the workers', in eight snapshots | 0.42 | 0.39 |
| 40 members with five collapses, s | 3.8, 4.9, 4.1, 3.8 | 4.8, 4.3, 4.6, 4.9 |

It saves a fortieth of the CPU time, and every hop of a long chain then waits for a worker's turn to end. It stays an experiment.

## Settling

`synth:devices` took 7.0 CPU-s on four busy cores, and 10.5 with `--settle`, against 10.8 for that at `3f79856e`: one warm snapshot each. The cluster's share is a third
either way, and the workers' profile is flat.

## Small things

| Change | What it had cost |
|---|---|
| The store keeps the rows that it has just read | Every tick read the snapshot's record from SQLite: 3 to 4% of the protocol threads |
| Only the memory controller's groups are read for a limit | 4% of the workers among 40 members |
| A small block's header has its class | Freeing read the slab, which was seldom in the cache. Not measured alone |
| A study's delegate is a center's one worker, if it has one | A study of `stitched-62k` took 11.2 CPU-s at the workers of replicas that remember no outage, and 9.0 at the others, as a snapshot does |
| Studies and snapshots share `DriverWindows` | A study began its hard outages only after its last batch. Not measured |
