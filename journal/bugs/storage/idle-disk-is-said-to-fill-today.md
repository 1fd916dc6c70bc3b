# An idle disk was said to fill today

`idle-disk-is-said-to-fill-today`. A model that tested 0.9.0 found it.

**How it showed.** Two snapshots a second apart, on a disk with 107 GB free, gave "will be full in 1.5 days". The warning still stood after an idle minute.

**Cause.** Samples come only with snapshots, and the forecast's window ended at the last of them.

**Fix.** Once the next sample is overdue, the window runs to the present, and the rest counts as time in which nothing was written. It costs nothing.
Right after a burst the warning still shows, and it ends once the rest has thinned the pace enough.

**Not chosen.** To forecast nothing from under an hour would leave a disk that has hours left without a warning after each start, which tests forbid.

**Test.** `Forecast.TheWarningOfABurstEndsInTheRestThatFollows`.
