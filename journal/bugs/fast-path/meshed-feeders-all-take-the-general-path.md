# Rings of cables sent nearly every outage down the general path

Bug `meshed-feeders-all-take-the-general-path`. A model tester of the solver's answers found it. It came from
[an earlier fix](reserve-tie-escapes-the-narrow-tolerance.md) of mine.

**How it showed.** 18,000 buses of closed 11 kV rings took 129 CPU-seconds in place of 3, and on four cores the snapshot was `late`.

**Cause.** An outage left the lanes if it put a lost line's end behind 2 pu more. That holds for most sections of such a ring.
But only an X-node's weakness hides an error in the rounding of the flows, and a ring inside an area weakens none.

**Fix.** The responses now include the owner's X-nodes, and the test is on how much further power at the lost line's end moves one of them.
For one line that is the geometric mean of what is added at the two, so it still bounds what is added at the X-node.

**Tests.** `WeakSpot.ARingOfCablesThatHoldsNoTieIsOpenedInTheLanes`. The earlier fix's tests pass as before.
