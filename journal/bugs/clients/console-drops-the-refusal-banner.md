# The console dropped the banner of a refusal

`console-drops-the-refusal-banner`, found by a model tester of the clients. Its script was lost, so it was reproduced from its name.

**How it showed.** The newest snapshot stood refused, and the banner went, in four ways: after 20 superseded outcomes;
after 256 ledger records of any kind, such as restarts; when an earlier snapshot was published after the refusal; and when the
replica lost its siblings, whose list then said "None has been submitted yet".

**Cause.** The console took the first outcome in the status's `recent` that was not superseded. That list came from the
last 256 records, and is empty in a 503.

**Fix.** `RecentOutcomes` reads the ledger back as far as it needs, each record once, and `/v1/status` gives `refusal`. A
refusal stands while its ID is above the latest solution's, and it was either decided later or measured no earlier; a first try demanded a later
measurement, and failed a second tester's script. The ID alone would
keep a mistyped one on the screen for ever. The console keeps what a replica last said of snapshots while that one does not serve.

**A refusal at the deadline** names no measurements, so an overtaking solution still hid it: `deadline-refusal-lost-when-overtaken`, from a third model
tester. It now stands if its ID is within three of the usual steps between solutions. The same test puts refusal 12 before an 11 that was decided later.
Adding the times to the ledger's record would have been exact, but the replica that refuses may have heard of no submission.

**Also.** The screenshots of an island with no solution showed a map without its ties, as if the centers were not joined. They are
now drawn, as `unsolved`.

**Cost.** The first status after a start reads back to the latest solution or the standing refusal. The status has one more field.

**Tests.** `tests/api/test_console_across_outcomes.py`, and `DeskTest.TheOverviewLooksBackPastAnyNumberOfRestarts`, which
fails if only 256 records are read, and `DeskTest.ARefusalAtTheDeadlineOutlastsTheSolutionBeforeItUnlessItsIdIsFarAhead`.
