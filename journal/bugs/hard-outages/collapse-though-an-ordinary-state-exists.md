# A flat start was never tried beyond a turn

Bugs `collapse-though-an-ordinary-state-exists` and `outage-is-published-far-above-an-ordinary-state`, found by a model tester of the verdicts.

**How they showed.** On feeders with R/X near 10, two outages were a `collapse`, and one was published at 1.795 pu. Plain Newton finds an ordinary state for each from flat voltages.

**Cause.** The search tried a flat start only where the curve had shown nothing, and then in short steps, which lead elsewhere.

**Fix.** Every search off the curve has an attempt from flat voltages in whole steps, beside the others. An owner of over 100 loaded buses makes it alone against the equivalents, and asks only if it finds a root.
Made in lockstep, it took the collapses of `case2383wp` from 23 exchanges to 238. Islands of over 100 ties, and owners of over 1,500 loaded buses, at first left it out. They now make it alone too, unless the headroom has ended. So does a small owner, whose attempt in lockstep has a bounded extent.

**Test.** The regressions `ordinary-state-beyond-a-resistive-turn` and `ordinary-state-below-the-curves-end`.
