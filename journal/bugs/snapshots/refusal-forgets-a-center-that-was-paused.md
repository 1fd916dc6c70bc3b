# A refusal forgets a center that was paused

Bug `refusal-forgets-a-center-that-was-paused`, found by a model tester of rushes in large federations. It is cured in part.

**How it showed.** One center of three submitted and was paused, and another was down. The third refused alone, naming both, and restarted.
The paused one returned first, and the ledger named only the other. 0.7.0 has it too.

**Cause.** The restarted survivor cannot take part before the dead center is back. So the woken center finds no quorum, and after a second it
refuses alone too. `keep_the_reason_told` spared every center that had refused alone, since a restarted survivor looks just like that.
The race was whether the dead center returned within that second.

**Fix.** A replica that was paused when its deadline came says so. A center with too few others is named, though it has refused alone.

**Still open.** If the woken center restarts as well, its disks hold the same as the survivor's: a submission, and the mark `refused` with no
time. Naming both would bring back [the blamed survivor](lone-survivor-is-blamed.md). A cure needs a new stored form, and was not tried.

**Tests.** `LoneRefusal.DoesNotExcuseACenterThatWasPaused` takes the place of a race among real processes. What is open shows in
`test_a_paused_center_is_named_though_it_has_restarted_too` of `tests/round/test_open_bugs.py`.

**Since then,** what was left open here has been [settled](../../decisions/snapshots/a-centers-own-word-clears-it.md).
