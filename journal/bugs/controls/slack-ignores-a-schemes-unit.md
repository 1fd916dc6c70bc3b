# The slack stayed put when a scheme started or stopped the largest unit

`slack-ignores-a-schemes-unit`, found by `solve_study --named` in one of 400 models, 946000280.

**How it showed.** Under `--slack reference` with no reference unit, the scheme of `branch-4` starts a unit that is larger
than all others. The slack stayed with another center's unit, and a node was 0.0006 pu and 0.006 rad from the snapshot of
the same state.

**Cause.** `standing_largest` spares the survey if the base case's largest unit survives. It overlooked a unit that a
scheme starts. Of another center it saw only a changed outline, and so also missed a triggered scheme that stops the
largest unit beside a smaller one. The same choice gives the angles their reference where no reference bus is left.

**Fix.** The survey is held if the owner has started a unit, or if another center's devices have moved. Under the rules
of 0.7.0 nothing changes.

**Cost.** Up to three more exchanges in such a round, and only in an island with no reference unit or bus. An owner is not
told whether a tap or a scheme has moved, so an advisory study can leave such a stage `undetermined`.

**Test.** `Schemes.TheSlackGoesToTheLargestUnitThatTheyLeaveRunning`.
