# An overload of many members published next to nothing

Bug `overload-of-many-members-publishes-nothing`, found by a model tester of the core.

**How it showed.** Forty centers on four cores got 40 snapshots at eight times the pace of solving. None was published,
21 refusals called healthy centers unreachable, and outcomes came up to 90 s late.

**Cause.** Every ID had its own requests, survey and inquirer, and late replies through a busy hub counted as absence.

**Fix.** In part, by [one budget](one-centers-stray-ids-get-live-snapshots-refused.md), [few
surveyors](survey-among-100-members-blames-healthy-centers.md) and [untried
links](lost-hubs-get-every-center-blamed.md). Two runs of the script, at loads of 87 and 168 on 32 cores, called no
center unreachable, and their latest outcome came 5 s after its deadline. But they published one snapshot and none, so
the script still fails. The same rush at a load of 46 published five, the newest among them, with every outcome within 9
s.

**What failed.** `perf` recorded nothing on that machine, so there is no profile. Counters of another such rush showed
94 CPU-seconds, spread almost evenly over the replicas, with only 32,000 probes and 56 ballots.

**What is left.** The bug is open. My guess is that taking in and announcing the 1,600 submissions fills the four cores,
and that does not give way to the snapshot in hand. Later snapshots were pinned only 9 to 13 s after their first
submission.

**Test.** `test_a_rush_publishes_some_snapshot` in `tests/round/test_open_load_bugs.py`. Its 22 simulated centers
solve a lone snapshot in a fifth of the deadline, and publish none of 40 in a rush.
