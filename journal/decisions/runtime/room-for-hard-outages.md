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

Both runs were stopped early, the second further on. So nearly all of it goes with *J*, the size of all areas' Jacobians, which is 33 MB here. An owner holds about 3 *J*, a batch 2 *J*, and a hard outage a
new reduction for every point at which some area has sent a whole Jacobian. The windows counted drivers: 8 groups of 3 outages at each of 156 replicas.

## The rule

A driver starts only if all that run, at 2 *J* for a batch and 5 *J* for a hard task, fit in half of the replica's share of the memory that is available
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

With three replicas and a fifth of the list, the rule alone still passed 33 GB. With the first two changes, and hard outages that spare distant areas, it published at 32.9 GB.

## What stands in the way

One hard outage can still take 600 MB, in reductions that differ only on the way from one area to the root. Sharing the other fronts between them would save
perhaps half. Doing so without computing them again needs each merger's remainder kept, which is 90 MB more for each owner.
