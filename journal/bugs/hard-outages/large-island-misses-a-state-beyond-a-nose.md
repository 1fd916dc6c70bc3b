# A large island misses a state beyond a nose

`large-island-misses-a-state-beyond-a-nose`, which the manual admitted as a limit. A model that tested 0.9.0 found two cases of it.

**How it showed.** Two busbar faults of `case_ACTIVSg2000` with narrow ranges were a `collapse` even in one center, which published a snapshot without either busbar.

**Cause.** Past 100 ties or 100 loaded buses, only a flat start looked beyond a plain nose, and it ended at its first failure. Among hundreds of plants the first round of switching nearly always fails.

**Fix.** The [descent](../../decisions/hard-outages/descending-beyond-the-turn.md) runs in an island of any size. It found every root that the whole flat start did, and as many again.
A root on another curve than the outage's can still be missed, since no finite search finds them all.

**Test.** `test_a_busbar_fault_is_no_collapse_if_a_snapshot_without_that_busbar_is_published`.
