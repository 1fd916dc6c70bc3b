# Room for hard outages

> Why did 52 meshed centers use up 125 GB, and what bounds a replica now?

## The profile

`areas-70k` has 3,351 ties. With one replica and a fifth of its list, it passed 33 GB and was stopped. The heap was sampled every 128 kB
inside `operator new`, and each process wrote out its live samples at its peak. I had expected the answerers' caches of paths. They were a tenth.

| Sum of the 52 peaks, GB | At `311f6ffe` | With the start's test by a small matrix (`c1a86b65`) |
|---|--:|--:|
| Five blends of every area, unpacked and copied | 7.4 | 2.3 |
| Reductions of the whole boundary | 5.2 | 7.0 |
| The others' Jacobians, and the rounded reduction: once for each owner | 2.7 | 2.7 |
| All | 25.6 | 24.0 |

Both runs were stopped early, the second further on. So nearly all of it goes with *J*, the size of all areas' Jacobians, which is 33 MB here. An owner holds about 3 *J*, a batch 95 MB, and a hard outage a
new reduction for every point at which some area has sent a whole Jacobian. The windows counted drivers: 8 groups of 3 outages at each of 156 replicas.

## The rule

A driver starts only if all that run, at 28 kB a tie for a batch and 5 *J* for a hard task, fit in a quarter of the replica's share of the memory that is available
at that moment. One of each kind always runs. Since the share shrinks as the machine fills, a wrong estimate corrects itself.

| Option | Why, or why not |
|---|---|
| A budget on the heap in use | Tasks start together, before any has allocated |
| Equal shares | The five large centers of `members-120` would get a window of about two. Shares go by the ties |
| More only while cores are idle | Bounds nothing across a wide area |

Three more changes went with it:

- From 1,000 ties a hard task is one outage, not three, so the least that runs is a third.
- Among many centers, a center on one machine never divides its batches. Each sibling would hold the 3 *J*.
- During a long snapshot, the replicas of a machine together keep an eighth of its available memory as free pages, checked each second. They had kept up to all of it.

Across a wide area the window of hard tasks now grows from 8 to 32 while cores are idle, since 65 had waited for it on idle machines. That was tested only in the simulator.

## What it gave

Three replicas, the first snapshot, on five cores with slowed clocks. The machine was shared, so a run was stopped at 33 to 35 GB.

| List | Each on top of the last | Resident at most |
|---|---|---|
| A fifth | The rule, with half of the share | Stopped |
| A fifth | One outage in a task, no division, and hard outages that spare distant areas | 32.9 GB, published |
| Whole | Trims each second | Stopped among its first batches, with 20 GB live |
| Whole | A quarter of the share, and trims that do not wait in the background | Stopped at 35 GB after 80 s, among its hard outages, with 21 GB live |

**So the aim of 40 GB for the whole list was not shown then.** The trims had never run in a busy snapshot, since background jobs wait for all others. Every center is at one
batch and one hard outage by then, so no window can give more. Of the 21 GB, 6.7 are reductions, 2.9 the owners' Jacobians and rounded reductions, 1.1 details
and about 2 the caches of paths. The sampling misses perhaps a tenth, the idle replicas take 3.3 GB, and the rest is holes in huge pages.

## Shared fronts

One hard outage could still take 600 MB, in reductions that differ only on the way from some areas to the root. I expected sharing to save half, since the top fronts looked the largest.
They are not: over 43 new reductions, 8.9 MB of 44.2 were new, and a fifth of the products. A front is shared if the very same parts lie below it, so no bit changes.

| Option for what the shared fronts leave to their parents | Why, or why not |
|---|---|
| Keep every remainder | 90 MB more for each owner |
| Pass differences up the tree | Twice the products on that way, and other bits |
| **Multiply again, and keep the highest for the next reduction** | Chosen. Five hard outages took 6.5 CPU-s in place of 7.7 |

With that, the whole list was published with three replicas in at most **35.8 GB**, and 1,270 CPU-s. That is one run of the first snapshot at `a214ee1d`, on four cores with clocks slowed 8 times, about 90 GB
available and a deadline of 300 s. Its answers were not checked. After 167 s it held 30.9 GB, where the run before the sharing held 34.6 and was still growing. Other changes to the solver lie between the two.
With more memory free, more drivers start and more free pages are kept, so the peak can be higher.
