# The borders choose between two reasons

Bug `borders-choose-between-two-reasons`, found by the audit's `--other-cuts`. A base case was a `shortfall` in one cut and `diverged` in another.

**Cause.** Any curve that had passed the headroom before its nose made it a `shortfall`. Whether a curve shows its nose at all depends on the borders.

**Fix.** It is a `shortfall` only if a root lies beyond the headroom. That cures four of the five known seeds. Also counting schedules that pass the headroom was tried, but that calls
a load of a thousand times its size a `shortfall`, where the network could never carry it.

**Still open.** In 753001381 only the losses pass the headroom, and some cuts find that root while others do not. Going by the schedules alone would agree in every cut, but would call every such shortfall `diverged`.

**A second attempt.** Schedules that pass the headroom [count again](shortfall-behind-a-weak-line-is-diverged.md), by a search in lockstep. That does not reach 753001381. Its cuts meet roots with the same deep sag,
but the five signs agree in one cut and turn at the weight 0.5 in others. [Loading from nothing](sound-root-beside-a-resonance-is-refused.md) does not settle it, since that curve turns.
Where the network carries under a tenth of its load, a curve in long steps still decides whether the new search runs.

**Tests.** `ReasonForARefusal.IsThatOfEveryCutUnderTwiceTheLoad`, `test_cuts_agree_on_the_reason_for_a_refusal`, and `test_every_cut_finds_a_root_beyond_the_headroom`, which is expected to fail.

**Since the second attempt.** A model tester of the solver found that 7900070, at eight times its load, is `diverged` in one area and a `shortfall` in two. Before f60c9fe5 it was `diverged` in both.
That was one of 178 overloaded networks. The cause is the test of a tenth of the load: with the headroom searched whatever that test says, both cuts agreed.
But a hurried mistake of units then took 94 exchanges, where 52 are allowed, so distant centers would lose its suspect. That was not kept. `test_eight_times_the_load_is_refused_for_one_reason` is expected to fail.
