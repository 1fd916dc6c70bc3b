# Owner first, or every area in lockstep

> Why does the owner solve its area before anyone is asked?

## The problem

An outage is a system of equations over all areas, and there are two ways to divide its iterations.

1. **Owner first.** The owner converges against the others' equivalents. Each exchange then makes every other area
   converge from the base solution, and nothing is kept there. Work is repeated, but exchanges are few.
2. **Lockstep.** Every area takes one step for each exchange, and answers with its balanced flows. That is a central
   Schur-Newton iteration: no work is repeated, but each area must keep its state for every outage under way.

The starting design chose the first from a prototype's counts of exchanges. That left open which costs less.

## The comparison

`experiments/lanes/lockstep.patch`, against fc9477a, is the second, batched in the same lanes. It has the same base
factors, corrections, memory of the last snapshot, codes and tolerances, with Anderson's acceleration from the third
exchange. That was the best of four settings. An audit of 76 outages of `stitched-62k` found no fault in it. True
Newton steps would need a factorisation for each outage, as on the general path, which is
[16 times dearer](outages-as-corrections.md).

Both ran in `solve_study`, on the second of two drifted snapshots, on one core of a busy Zen 5.

| 3,000 outages | `stitched-62k`: owner first | lockstep | `synth:uneven`: owner first | lockstep |
|---|---|---|---|---|
| Exchanges for an outage, mean | 1.7 | 5.2 | 1.1 | 4.1 |
| For the slowest that stayed in the lanes | 5 | about 29 | 3 | 27 |
| Sent to the general path | 4 | 18 | 0 | 0 |
| Questions and answers, MB | 13.8 | 29.0 | 7.0 | 24.3 |
| Million buses evaluated by a group | 49 | 82 | 24 | 58 |
| CPU-s | 2.7 | 7.5 | 1.8 | 8.9 |
| State at the other areas, GB | none | 4.2 | none | 4.2 |

The state is computed, at 24 bytes for each bus and outage. The patch never frees it, and touching that much fresh memory
is part of its CPU time. With that mended, the count of evaluations would still put it at about twice the cost.

## Decision

Owner first, on every count. I had expected lockstep to lose on exchanges and win on CPU, since it repeats nothing. But
the owner needs four or five iterations for an ordinary outage, and in lockstep all 13 other areas must evaluate with
it each time, although most of them were in balance after the first.

Lockstep would also tie a batch to one replica of each area. It remains a rung of the general path, where an area cannot
be held at its X-nodes.
