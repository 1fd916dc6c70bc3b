# Making up a shunt's draw hid a lower root

`negative-conductance-publishes-a-lower-root`. A model tester of the solver's fixes found it. It came from half of [the fix of `case145`](case145-at-light-load-refused.md), and no release had it.

**How it showed.** A base case of ten buses, six with a negative GS, was published at 0.523 pu where the upper root has 0.840. A positive GS beside a remote plant did the same.

The same term could also take an upper root for a lower one, so that its snapshot was refused: `conductance-hides-the-upper-root`, whose script holds again too.

**Cause.** The test for the lower branch raised the setpoints and fed each bus what its shunt would then draw in addition, as if its voltage rose by as much. On the lower branch it does not.
So that power was more load, or more export, which raises the voltages of a lower root, and the root passed.

**Fix.** That half is undone, in the solver and in the oracle. My first thought was to leave out only negative conductances, which the second network shows to be too little.

**Cost.** With the shared slack, `case145` is published down to 75% of its load, and not 70%. The oracle again takes its outage `generator-31` for a lower root.

**Test.** `tests/solver/regressions/negative-conductance`, `conductance-at-a-remote-plant`. Both cases failed without the fix.
