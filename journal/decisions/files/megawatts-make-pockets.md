# Megawatts decide who carries an island

> Boundaries feed an island whose units are too small, each within the range of the network behind it.

**The problem.** Three finds pulled apart. A plant of 6 MW abroad carried 90, so outsiders were too strong. A unit of 10 MW kept the ties of an
area of 110 MW fixed, so they were too rarely asked. Both sides had gone by [the kind of a unit](../../bugs/files/pockets-are-islands.md), never its size.

**Inside.** A `Supply` has two more sums: PMAX less load, and PMAX less output and 1% of it. If either is negative, the boundaries with a voltage feed.

| Option | Against |
|---|---|
| Every boundary with a voltage feeds | It frees the flows to non-members in every federation |
| PMAX less load alone | An area that exports all that its units can make is still refused by the rounding of its file |
| Load with a share for losses | Any share is wrong for some network. The room above the output needs none |
| PMAX without the largest unit | It would also cover a spur to a large unit, but frees the flows of every area with few units |
| The topology lists outsiders by the present sizes | A load that drifts would prepare a new solver, and a neighbour's sizes are unknown there |

So each closed tie with a voltage and a range has an outsider that is off. Among members the driver asks for the two sums, to a factor of 16 and
then only as finely as their signs need. That costs two to six exchanges in each base case that has such a tie, and the privacy page admits it.
Within 1 in 64 of the threshold, the cut can decide. An estimate takes the last solution's verdict, since a stand-in's units are made up.

**Beyond.** A boundary has `pmin_mw` and `pmax_mw`. With `--area` they are the flows from that part of the file and its units' headroom.
Several ties to one network share one headroom, and the solver has no joint limit.

| Option | Against |
|---|---|
| Each tie gets all of it | A plant of 100 MW behind two ties carries 110 |
| Each gets its flow and an equal part | Losing one of two ties to a strong network is a false `shortfall` |
| All of it if that exceeds the pocket's need, and else a part | Between the two, a false `shortfall` remains possible. Chosen, since it errs towards an alarm |

**Where only a flow is known,** as at an X-node, the rule of half stays. Capping such a boundary at its flow was weighed: a file that states
100 MW for a town of 100 MW would lack its losses, and the outage of either of two ties would have no solution. Where the file itself has such a pocket,
or a part with a small unit, the importer states two and a half times the flow as the range. A point can then take over from its like, but a flow
of 5 MW cannot replace one of 85. The net flow alone [hid overloads](../../bugs/files/pocket-with-a-small-infeed-hides-an-overload.md), so each
point's share of the part's own generation is added to it first. The loss of the larger of two very unequal infeeds is a `shortfall`, perhaps falsely. The solver gives a boundary without a range
[the same bound](../../bugs/files/pocket-is-lit-by-half-its-need.md).

Only the chosen options were built. The others were reasoned against the finds' cases and `tests/importer/test_sizes_of_outsiders.py`.
