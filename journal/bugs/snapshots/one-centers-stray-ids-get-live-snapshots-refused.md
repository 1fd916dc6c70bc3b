# One center's stray IDs got the live snapshot refused

Bug `one-centers-stray-ids-get-live-snapshots-refused`, found by a model tester of the core.

**How it showed.** Among 22 centers on four cores, 700 stray IDs got an ordinary snapshot refused after 26 s.

**Cause.** Every limit was for one snapshot. Each stray ID was ticked, asked eight centers for announcements again and
again, and had an inquirer of its own, so that all replicas contested the ledger's slots.

**Fix.** `Upkeep` gives them one budget. Many are ticked less often. Only the four that lack the fewest announcements
ask for them. A backlog of refusals goes to one replica, whose open inquiries are bounded by their messages. Beside
1,000 stray IDs the script's snapshots took 2.6 to 8.2 s, against 1.6 s alone, at a load of 60 to 75 on 32 cores. The
parts were not measured one by one.

**Cost.** In a backlog, a snapshot that the first replica never heard of waits up to three times as long for its
inquiry.

**Test.** `Overload.OneCentersStrayIdsLeaveTheLiveSnapshotsTheirTime`.
