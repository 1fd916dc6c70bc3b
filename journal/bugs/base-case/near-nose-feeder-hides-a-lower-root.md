# A feeder near its nose hid another's lower root

`near-nose-feeder-hides-a-lower-root`. A model tester of the solver's answers found it. It was never released.

**How it showed.** With one feeder at 99.9% of what it can carry, another was published at its lower root of 0.447 pu, which the model stated.

**Cause.** A bus beside a series capacitor moves against neighbours that rise far, so a fall was measured against the steepest rise. That was the whole area's.

**Fix.** Every fall is a sign, and [less load](tapped-series-compensated-line-refused.md) decides. A steep rise now only keeps a low bus from being judged at once.
That costs seven to fourteen exchanges at such a root. The oracle has lost the allowance too, and with less load it now objects only to a low bus that has sunk.

**Test.** `NetworkOfAnySize.LeavesALowerRootBesideAFeederThatIsNearItsNose`.
