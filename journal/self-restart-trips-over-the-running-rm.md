# A replica restarts into the removal of its folder, and exits

`self-restart-trips-over-the-running-rm`. Open. A model tester of the core found it, while checking its record against the promises.

**How it shows.** `rm -rf` of the data folder under a running replica ended it with code 2 in 11 of 48 removals. The service unit does not restart it after that code. A start by hand mends it,
and nothing is lost. With the folder renamed before the removal, none of 152 did.

**Cause.** [The watch on the folder](folder-emptied-under-a-running-replica.md) restarts the replica within 0.1 s, while `rm` is still at work. That takes away folders which the new run has just made,
and `may_pass` takes a missing file for a wrong setting.

**No cure was tried.** The watch stays: without it such a replica said that it was healthy, and held nothing.

**Test.** `tests/bugs/test_self_restart_trips_over_the_running_rm.py`, expected to fail, as a race.
