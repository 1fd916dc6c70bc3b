# The same readings left other outages undetermined

`same-readings-leave-other-outages-undetermined`, which a model that tested 0.9.0 found, and `clock-makes-an-outage-unconnected`.

**How it showed.** Of 1,746 outages of WECC's 240 buses, up to eight changed their verdict from one snapshot to the next, 290 s before the deadline. Six with 41 violations were solved only if a replica was killed.

**Cause.** `SnapshotBudget` was one sum for each replica, and went to whichever thread spent first. Nothing said which outages it had ended. Apart from that, the search that
connects a solved state had its own mark for being cut short, so the clock could turn `connected` to false unseen.

**Fix.** The sum is gone. An outage has its own bound on work, and it is judged by its total, since its threads may see the bound pass at different times. All its coordinators share one mark for the clock.
An outage that the clock has denied a question is `undetermined` and `hurried`: in the solution, its counts, the caution, the commands, the export, the console and Python.

**Cost.** On six cores, one replica for each center, the six snapshots of `strained-62k`:

| | CPU-seconds | `undetermined` | Peak of all, GB |
|---|---|---|--:|
| Before | 35.5, 24.8, 28.5, 25.5, 27.9, 28.3 | 3, 3, 3, 4, 4, 3 | 3.9 |
| After | 33.5, 24.4, 24.3, 24.6, 24.6, 29.9 | 3, 3, 3, 4, 4, 3 | 3.9 |

It never reached the sum there. WECC's list now has 10 undetermined outages in each of the script's four runs, and takes 8 to 14 s.

**Not built.** The sum also kept long searches from starving short ones. A search could go behind them, but it would have to be suspended with all its points, or begun again.
The first unbounds memory, and the second adds 40 questions to each search, where one takes 60 to 130. So where searches fill the whole deadline, the outages behind them get only the time between the end of searches and the end of
hard outages, a twentieth of it, and those that do not fit are `hurried`.

**Tests.** `HardOutages.ThatCancellationCutsShortAreUndetermined` and `tests/solver/test_many_hard_outages.py`.

**A slip of the cure.** The API first gave `hurried` for every outage, also as false. A solution then read differently before and after the activation, and the
record of an upgrade broke "identical". The field now stands only where it is true.
