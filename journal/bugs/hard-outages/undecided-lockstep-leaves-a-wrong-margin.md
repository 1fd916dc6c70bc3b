# A doubtful margin stood though lockstep had not reached it

Bug `undecided-lockstep-leaves-a-wrong-margin`. A model fixer of the solver's margins read it from `judge_nose`, and built the case.

**How it showed.** `case14` at 1.23 times its load has 800 tiny plants on one bus, which reach their limits in turn. Long steps pass a turn and give a flat nose at 0.45, where the curve
ends near 0.34. Lockstep uses up its 300 exchanges at 0.12, and 0.45 was published.

**Cause.** If lockstep ended `undetermined`, the nose had only to pass its probe, which looks forward.

**Fix.** The nose then counts only if lockstep itself ended within 0.05 of the margin, which shows that no turn comes sooner. A root that the probe leads to still counts.

Making all such outages `undetermined` was the first plan. But in `case2869pegase` at 1.108 times its load lockstep ends undecided at two right margins, and those stay.
A first count of 52 undecided runs in 1,742 collapses was wrong: nearly all had been abandoned for a restart at the end of the slack's range.

**Cost.** No exchange. No verdict changed in ten studies of 1,354 to 9,241 buses near collapse.

**Test.** `AMargin.IsNotPublishedWhereLockstepRunsOutOfExchangesBeforeIt`.
