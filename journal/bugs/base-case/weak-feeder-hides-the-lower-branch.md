# A weak feeder hid the lower branch of a whole grid

`feeder-collapse-solved-at-147-percent` and `small-unit-makes-a-lower-root-sound`. A model tester of the solver's answers found both. 0.4.0 had them too, less often.

**How they showed.** `case39` has a root at which all ten plants are at QMIN, and its charging holds it at 1.47 pu. With a feeder of 3.5 MW on it, 20 of 26 collapses
were published as `solved` at that root. With one small unit behind 3 pu, 16 of 19 were. Base cases with no solution, and minor islands, were published at such roots too.

**Cause.** A bus counted as falling only if it fell by 0.3 of a rise, which allows for series capacitors. But that rise need not reach the grid.

- With no voltage held, the response to reactive power was divided by the largest, which is the feeder's. The grid fell by 0.004 to 0.02 of that.
- If only the small unit holds a voltage, its setpoint hardly moves the grid, which fell by 0.004 to 0.057.

**Fix.** Any fall counts where reactive power is injected, and at a plant that is at a limit. With a voltage held, less load then decides, as for every other sign.
The conductor tells the areas which test it is by a setpoints' rise of 0. The oracle was as blind, and has the same rule.

| Also weighed | Why not |
|---|---|
| Any fall, at any bus | It cured both. But an outage of the kept case 170098126 went from the central solver's root at 0.868 pu to its twin at 1.85 pu |
| The determinant's sign, against the start's | A base case has no such start, and that of an outage may lie on the lower branch |
| Injections in proportion to each bus's admittance | One link of no impedance would outweigh them all, and it leaves the small unit's case |

**Cost.** A root at which a plant at a limit falls faintly takes the test with less load. In 4,200 random networks no count of the audit changed. `stitched-62k` and `strained-62k` take the same exchanges.

**Tests.** `ASelfExcitedGrid.HidesNoCollapseOfAWeakFeeder` and `NetworkOfAnySize.GivesNoVoltagesToSuchAnIslandThoughItHasAWeakFeeder`, which failed without the fix. My first versions did not:
on the case's own cut no search meets that root, and the island's root was so low that another sign caught it. The tester's two scripts hold on real processes.
