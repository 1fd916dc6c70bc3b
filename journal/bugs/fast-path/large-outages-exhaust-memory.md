# Outages of many rows exhausted a replica's memory

Bug `large-outages-exhaust-memory`, found by a model tester (the list gives load and stress, and the review of the design, for its row).

**How it showed.** Forty outages of 1,000 branches, which the limits allow, took every replica of a center past 2 GB. So
did 500 outages of 20 rows in a larger center.

**Cause.** Two things in the lanes grow with a square, and neither had a bound. An outage's dense equations have four rows
for each lost line. A batch keeps the response of every lost line's ends to every other's, across all its outages.

**Fix.** An outage of over 64 elements takes the general path, whose factors are sparse. An area that is asked about more
than 64 opened ties declines likewise. A batch is halved until its other outages have at most 512 elements in all. That
is part of the plan, which depends on the model alone, so siblings agree, and the window of batches bounds the sum.
Splitting inside the conductor was rejected, since its parts would all run at once.

| The tester's script, center of 4,316 buses | Largest replica |
|---|---|
| 40 outages of 1,000 rows, before | Over 4 GB |
| The same, after | 345 MB |
| 500 outages of 20 rows, after | 114 MB |

**Cost.** Large outages take longer, and peers can tell from the smaller batches that a list has them. The batches of
`stitched-62k` take the same exchanges as before.

**Tests.** `LargeOutages.TakeTheGeneralPath` and `LargeOutages.MakeSmallerBatches`.
