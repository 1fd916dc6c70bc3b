# While one place was vacant, a takeover needed no standby

Bug `second-takeover-needs-no-standby`. A model that tested 0.9.0 found it.

**How it showed.** It shut out the only primary replica, and the center had no majority until a folder was packed.

**Cause.** Standbys were counted only if no place was vacant.

**Fix.** They are counted unless the takeover is done. A standby's own poll is answered without an assessment, since it must learn of
its vacant place however few others wait. One that has learnt it counts no more.

**Test.** `DryRun.NeedsAStandbyThoughAPlaceIsVacant` in `tests/round/site_takeover_test.cpp`.
