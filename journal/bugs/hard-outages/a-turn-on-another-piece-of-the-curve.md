# A turn on another piece of the curve

**How it showed.** One variant of the networks with a dip got a margin of 0.413, where the oracle has 0.899. A separate dense Newton solver, in steps of 0.0001 of the outage, agrees with the oracle.

**A wrong guess.** It had been put down to a feeder that passes its nose within the ties' tolerance. In fact the feeder stays 0.012 pu above it.

**Cause.** At 0.405 a neighbour's plant reaches QMIN, and the feeder recovers. Without that limit, the feeder would sink further and draw the plant back into its range just before the nose. So the
last state at 0.395 and both sides of that nose were legal, with the same limit states, but lay on two pieces of the curve. Nothing tested the way between them.

**Cure.** Round a nose the curve is a parabola, which lies in the triangle of its ends and the place where their tangents meet. Each area now says whether a plant would reach QMIN or leave QMAX
at that place, though it does not at the turn. If one does, lockstep follows the stretch. The question shares the links' exchange. A plant that touches a limit in the other sense can only bring the turn
nearer to the last state.

| 200 variants, with other limits and cuts | Faults |
|---|--:|
| Before | 22 |
| After | 0 |

**What is not proved.** Another plant that eases for good on that stretch, of at most 0.05, gives the parabola a corner.
