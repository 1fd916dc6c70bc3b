# A collapse is called a shortfall

`collapse-is-called-a-shortfall`, found by run 7 of the project's audit, in small network 917006112, `branch-19`. It is open, and older than the cures of run 6.

**How it shows.** The outage is a `shortfall`. The oracle's curve turns at 0.144 with headroom to spare. Both agree that the curve leads to no solution.

**Cause.** Not traced. It was found after the last fixes, and no cure was tried.

**Test.** `test_a_curve_that_turns_with_headroom_to_spare_is_a_collapse`, which is expected to fail.
