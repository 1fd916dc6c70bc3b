# A takeover left a center of four with two replicas

Bug `takeover-leaves-an-even-center-without-a-majority`. A model that tested 0.9.0 found it.

**How it showed.** With one standby the dry run passed, and after the takeover the center never served.

**Cause.** It was refused only if the unmanned places were a majority. Half is neither. Other backup replicas counted even if dead.

**Fix.** The taker, the backup replicas that are connected and the waiting standbys must be a majority.

**Test.** `BackupSite.NeedsMoreThanHalfOfAnEvenCenter` in `tests/round/site_takeover_test.cpp`.
