# A low bus that a plant props up was taken for the lower branch

`propped-up-low-bus-refused`. A network of the model tester who found [a flat model's refusal](flat-model-with-a-dy5-transformer-refused.md) showed it. It was never released.

**How it showed.** Seed 95 of that test was `diverged` again once [a low bus that lags](../hard-outages/lower-branch-published-after-a-unit-trips.md) had become a sign of the lower branch.
It was taken out of the test, and the vector groups were blamed. That was wrong: it was refused without them too, which the test did not check.

**Cause.** Two shifters drive a heavy current round a loop, which takes reactive power as a large reactor would. Plants at QMAX hold the buses at 0.73 pu, where they rise by only
0.32 with the setpoints. With half of every injection they sink to 0.62, which was taken as proof. But the curve leads on to no load, at about 0.45 pu, with no nose and no bus that falls.
Two buses show the same: a reactor behind a weak line, and a plant at QMAX.

**Fix.** A lower root falls ever more steeply as its load goes. So if the low buses rise by over a quarter of their voltage, at the root and with half and a quarter of the load,
the root is only in doubt. Its twin and a sound root are still sought, and it is published if there is none.

**Cost.** One more halving at such a root, which is about seven exchanges.

**Tests.** `NetworkOfAnySize.KeepsTheOnlyRootOfALowBusThatAPlantPropsUp`, and seed 95 in `VectorGroups.ChangeNoMagnitudeOfAFlatModelWithPhaseShifters`.
