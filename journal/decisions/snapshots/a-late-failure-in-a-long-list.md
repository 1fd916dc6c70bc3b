# A late failure in a long list

> What does a replica that fails near the end of `faults-65k` add, and what would cut that?

**Problem.** On a real machine [a pause had added up to 4.3 s, and a kill 1.8 s](keeping-finished-work.md#what-one-failure-still-adds). The aim is 0.5 s.
Calm snapshots differ by a second there, so those runs could not say where the time went.

**The rig.** `experiments/recovery/strikes-on-measured-cores.patch` solves the real study in the simulator. Each computation takes twice the CPU time that it
took to run, and all replicas share 32 cores. The process forks at a chosen moment of the second snapshot, so every strike starts from the same state.
A calm snapshot takes 11.9 s there, against 13.6 s on the real machine. Messages cost no CPU, and no client waits.

| Added, s, for a replica of the largest center | Paused: replica 0, 1, 2 | Killed |
|---|---|---|
| 12 batches left, 1.3 s before the end | 0.54, -0.17, 0.08 | 0.52, 0.00, -0.08 |
| 3 left, 1.1 s before it | 0.39, -0.10, 0.00 | 0.38, 0.02, 0.04 |
| None left, 0.5 s before it | 0.01, 0.04, 0.09 | 0.08, -0.07, 0.03 |

Each is one run against a fork with no fault, and is good to about 0.2 s. The worst moment, just before the last hard outage ends, was not among them.
**So this does not show that the aim is met.** No change was made.

| Where the time goes, with cores to spare | s |
|---|---|
| Noticing a pause | 0.1 to 0.15 |
| The fast path of a late batch | 0.1 to 0.35 |
| Its hard outages, which two thirds of that center's 97 batches have | 0.2 to 0.7, and 0.9 in one of the last |

**Wrong guesses.** A first rig left out the spare threads, and put a kill at up to 1.4 s. I also suspected details that are lost with their replica. But in twelve
real snapshots of `strained-62k` a replica of every center was paused at a random moment, which fell within nine of them, and none needed a fresh attempt.

| Not built | Might gain |
|---|---|
| Give out first the batches that had hard outages last time. Every replica knows them, as those that were past their fast path | About 0.5 s, since only fast paths would be under way at the end |
| Divide a failed replica's batches among its siblings. Today all go to the next, where some hard outages wait for a place | Up to 0.3 s |

**Idle cost.** The 360 replicas of `members-120` used 0.95 cores before their first snapshot, in one run on three cores. That is 37 wake-ups a second
at each. Half of the time is the protocol thread's, and half that of the threads that watch the data folder and the tokens. Their periods bound how long a lost file goes unseen, so they stay.

## Since then

The benchmark's client had itself waited at the paused replica, which probably was the 4.3 s. It now turns to a sibling, and `--strikes` times pauses and kills.
On 32 cores, four strikes at the largest center took `faults-65k` from a median of 17.6 s to between 19.5 and 20.3. Its calm snapshots took up to 18.8.
At `f62c7110`, three pauses and three kills took it from 13.9 s to 16.6, 15.9, 15.4, 16.4, 15.3 and 14.7, in the order of their moments. The worst adds 19%, and the other calm snapshot took 15.9.

A lead that had seen delays waited up to a second for a silent sibling's batches. Ending that wait on a second sibling's word would also begin batches again on a crowded machine, where both see the same delay.
So it ends when cores are idle instead, which is when the wait costs time. That was not timed by itself. `Round.StrainedMachineBeginsBatchesAgainOnceItsCoresAreIdle` shows it.

Second copies of long hard outages were not built, so nothing bounds the loss below the longest one's own time. Nor is a batch checkpointed before its fast path has ended.

At `c868fbb2`, on four cores of a busy machine, calm snapshots took 32.5 to 37.7 s, and the two that set the median 37.2. A pause at 6 s made it 46.3, a kill at 19 s 36.8, and a pause at 31 s 38.9, in one run each.
So the early pause added 24%, and **the aim of a fifth is missed there.** It was not traced. [Passing over distant replicas](passing-over-a-distant-replica.md) does not act on one machine.
