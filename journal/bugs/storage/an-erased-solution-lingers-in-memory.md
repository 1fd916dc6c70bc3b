# An erased solution lingers in memory

> For up to 10 s after retention had erased a solution, a replica that had just read it still served it, while its siblings said 410.

**How it showed.** `test_each_center_erases_what_is_past_its_own_limits_and_never_the_latest` failed once on a machine with a load of over 200. The answer was right, but should have been gone.

**Cause.** A replica keeps the last few solutions that it has read. That test's later reads usually push the first one out. Why they did not this time was not traced.

**Fix.** A solution that the store has marked as expired is not taken from memory. Outage detail that expires alone can still linger so.

**Test.** `test_a_solution_that_was_just_read_is_gone_once_it_is_erased`. The older test is unchanged.
