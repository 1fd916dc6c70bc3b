# A lower root was published after a unit tripped

`lower-branch-published-after-a-unit-trips`. A model tester of the solver's answers found it.

**How it showed.** In a heavily loaded case9, the loss of unit 2 was `solved` with unit 1 at QMAX and six buses that fall, 0.03 pu below the upper root.

**Cause.** The root passed as twinless. With unit 1 kept at QMAX, Newton's method does come back from every lift. The curve turns at a limit, where that unit holds its voltage again.
Only the short cut for a pocket of a large network allowed for that.

**Fix.** The area's own test of the root does: if a plant at QMAX would be lifted, it reports a near nose. So no such root is twinless, in any area or size of network,
and the full search for a sound one runs. The oracle had the same gap, and has the same cure. A wrong guess was that Newton's method reached the twin and switched back from it.

The test then showed a second fault. With over 100 buses in an area, the *base case* at one of its loads was published at 0.613 pu, where 0.762 is right. That far down the lower
branch no bus falls by 0.1. So a bus below 0.8 pu that rises by less than three quarters of its voltage is now a sign, and less load decides.

**Test.** `NetworkOfAnySize.FindsTheTwinAtWhichAPlantHoldsItsVoltageAgain`.
