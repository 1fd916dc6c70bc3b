# Two tests drew the same ports

`tests-draw-the-same-ports`. A run of CI found it: `OnlyBytesToOtherCentersCountAsTheFederations` and `EitherEndMayStopAndReturn` failed together,
on a commit that had just passed. Their own output was not kept, so the cause is inferred from what reproduces that pair.

**Cause.** `ctest` runs the transport's tests side by side in one network. Each drew one of 1,596 runs of ports at random, and checked only that nothing
listened there yet. A run looks free while its test makes keys, or has stopped a station. The Python tests have a network each for this reason.

**Shown.** With the range narrowed to 34 runs, and 12 copies of each of the two tests at once, 25 of 144 failed with "Address already in use".

**Fix.** `PortClaim` in `tests/node/harness.hpp` claims a run by an abstract socket's name, for the life of the test's federation. In the same scene,
with a new network for each round, 288 of 288 pass. No test's assertions changed.

**Test.** `TestFederations.NoTwoGetTheSamePorts`, which failed without the claim.

**Not chosen.** A network namespace for each C++ test would need a second way to run where namespaces are refused.
