# The fast path takes another legal state

Open bug `fast-path-takes-another-legal-state`, found by the closing audit in 914002354, `branch-2`. Version 0.7.0 has it too.

**How it shows.** The state is `connected`, and 9.4e-4 pu from the curve's end. On the curve the plant at bus 1 is at QMIN, and that at bus 10, in another area, holds its voltage. The fast path has them the other way round.
The general path is right, so the fast path's test of the limits should have handed it on. Why it did not is not traced, and no cure has been tried.

**Test.** `test_the_fast_path_ends_with_the_plants_at_the_limits_of_the_curve`, which is expected to fail.
