# A low root with every plant at QMAX

Bug `low-root-with-every-plant-at-qmax`, found by a model tester of the solver.

In ACTIVSg200 with little reactive reserve, four ties opened and closed again. Every later snapshot was published up to 0.056 pu too
low, with all 38 plants at QMAX, and with false violations.

The test of the branch raised the setpoints of the plants that held a voltage. With none, nothing fell, and it passed. Only small
networks also demanded that a voltage be held.

Now a root with no voltage held comes after any sound one, and is tested by injecting reactive power. See
[one rule for accepting a root](low-root-published-and-kept.md), which also has the cost. Refusing all such roots would have been simpler, but
one that shunt reactors keep stable is a true solution.

Tests: `NetworkOfAnySize.LetsTheUnitOfAMinorIslandHoldItsVoltageAgain`, `KeepsAStateWithNoVoltageHeldIfItIsOnTheUpperBranch` and `ShockedPublicCase`.
