# A root past a right angle is refused

Bug `base-case-past-a-right-angle-is-refused`, which is **open**, and in 0.8.0 too.

**Problem.** Feeder network 1005040099 is `diverged`. Three units each send 85 MW into 1.7 + 0.44j pu, and the oracle solves that on the upper branch, with over 90 degrees across the lines.

**Cause.** Only the curve from no load vouches for such a state. On it all units share the imbalance by their schedules, whatever the slack rule. The losses are most of the feeders' power, so their units
go far past their schedules, and reach their own nose at a share of 0.80 and 137 degrees. Under the true rule, the reference bus would bear those losses.

**Not cured.** A second curve from no load under the true rule needs another kind of start between the centers. Other weights would change the way of every base case that comes so far. No grid runs in such a state.
