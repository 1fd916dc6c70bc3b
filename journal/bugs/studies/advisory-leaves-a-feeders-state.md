# An estimate of a published feeder had another state

`advisory-leaves-a-feeders-state`, found by a model tester of the clients.

**How it showed.** Feeder 66 of `solve_study --feeders` is published with area-1 at 1.20 to 1.22 pu. An advisory study
of that same snapshot has 1.03 to 1.06 pu, and clears the violations. With branch 25 off, it fails as `diverged`, which
0.7.0 does not. Feeder 1057 has 1.12 pu for 1.00.

**Cause.** Not found. In the estimate the plant at bus 22 holds its setpoint, while the solution has it 0.17 pu higher.
So the start from the latest solution does not last. The stand-in of a resistive feeder may make that state look
unsound, or not surely canonical.

**Test.** `tests/study/test_estimates_of_feeders.py`.
