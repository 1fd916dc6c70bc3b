# Proving cheaply that an outage has no solution

> How is `no_solution` shown cheaply, and not falsely?

**Superseded** by [One continuation in place of the ladder](one-continuation-for-the-ladder.md).

A central solver fails in a few factorisations. Here a lockstep exchange of `stitched-62k` costs about 1.3 MB and a
factorisation in every area, and a failure takes dozens. But a false `no_solution` is a wrong answer. Times are CPU time
on the critical path from `solve_study`, on a busy machine.

The owner therefore fails alone, against the frozen equivalent of the rest, and the true network is asked only at the
last point of the ramp that had a solution. If the ramp still cannot rise from there with the new equivalents, it is
over. For the two such outages of `stitched-62k`, each:

| Version | Exchanges | Bytes | Critical path |
|---|---|---|---|
| First | 3 | 0.57 MB | 210 to 235 ms |
| No shortened steps in ramp stages; no released start after a clear nose; factors kept within 0.003; a faster LU | 3 | 0.55 MB | 110 ms |
| Frozen moves solve only the owner's boundary; the ramp bisects without trying a failed height again | 2 | 0.48 MB | 61 ms |

In the first version every move of the owner predicted all 13 other areas' flows and went through the whole reduced
boundary system. That took more time than the owner's own factorisation.

## When to believe the nose

Always running the dear rungs took the faults in 3,000 random networks from 49 to 23. Almost all that the cheap verdict
missed had either a cycle of limits or a ramp that could not take its first step, such as an island whose only plant
starts at a limit. Running the dear rungs just for those, and for ramps that reach 90%, took it to 25 and then lower. It
cost the 31 collapsing outages of a heavy synthetic study nothing: 40 exchanges with or without the rule for cycles.

The verdict stays dear when the collapse is in a frozen area, since the ramp must then be climbed in lockstep. On
case300 cut 14 ways at random, its 57 unsolvable outages took 39 exchanges each.

## The ramp

Scaling a lost line's admittance toward zero does nothing for most of the way if the line is short, and has no meaning
for an island. So the elements go at once, and the ramp removes injections that stand in for them. That covers lines,
units and dark buses alike.

A ramp is not proof of the high root. On case300, one unit's outage reached a legal state 0.066 pu below the central
solver's, both directly and by ramp, because plants switched against the frozen equivalent. A doubtful result is now
also solved in lockstep from the base, and the higher is kept.

The rules for when the dear rungs run were later replaced: see [what must be tried](before-giving-up.md).
