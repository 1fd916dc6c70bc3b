# A condenser that watches another island ended the base case

It was found by `solve_study --controls unkind --random 973200000 200`, which died of an exception. No release has it.

**Cause.** [A unit that holds no voltage and shares no slack carries no island.](../files/solar-plant-makes-a-cut-off-feeder-the-main-part.md) The area
judges that before the islands are known, where a condenser counts. The island's own model then took its control away, since its regulated bus lay in another
island. So an island that had been found live had no unit, and no piece to solve.

**Fix.** The island's model keeps the area's verdict. Such an island is reported as having no solution, as in 0.8.0, and as it was already if it had most of the area's buses.
Making it dark would need the islands before the outlines, since two pieces may be joined through a neighbour.

**Test.** `Plants` in `tests/solver/named_model_test.cpp`.
