# With no outages, a solution could leave no equivalent

`advisory-lacks-an-equivalent-without-outages`, found by a model tester of advisory studies.

**How it showed.** Under `--contingencies none`, an advisory study after the first solution failed as `no_equivalent`,
in 30 of 95 federations of one feeder. 0.7.0 has it too.

**Cause.** A replica remembers the others' equivalents once all have come. Only batches of outages waited for that. With
none, the snapshot could be published, and the attempt ended, before they came.

**Failed attempt.** In `SolveAttempt::serve`, a center with no batch took up a request for its seal only once the
equivalents had come. The failure then showed in none of 21 federations of the tester's script, and in none of over 50
tries of the test, against 2 of 24 tries without it.

But seed 2 of `FailingHubs.GetNoOtherCenterBlamedThoughConnectingIsSlow` then failed: a center that refused alone named
the healthy center 5 beside the paused hub. That snapshot never comes to a seal, so the wait probably only shifted the
simulation onto a wrong blame that is there already. This was not traced, and the wait was taken out.

**Test.** `tests/study/test_estimates_without_outages.py` runs the race eight times.

**Since then,** what was left open here has been [settled](../../decisions/snapshots/a-centers-own-word-clears-it.md).
