# A minor island on the lower branch

Bug `minor-island-published-on-the-lower-branch`, found by a model tester of the solver.

One breaker opened, and left a works of two buses and one unit. It was published at 0.53 pu where it has no solution on the upper
branch, or at 1.17 pu with its unit still at QMIN, where 0.99 is right.

The causes were the main island's: a root that had failed was published all the same, and one with no voltage held did not fail.
Besides, an island within one area never ran the test at all. [One rule](low-root-published-and-kept.md) now holds for every island.

It costs availability. An island whose only root is on the lower branch now has no voltages, and such a main island is refused. That
includes one with no regulating plant, unless shunt reactors make it stable.

Tests: `NetworkOfAnySize.LetsTheUnitOfAMinorIslandHoldItsVoltageAgain` and `GivesNoVoltagesToAMinorIslandWithOnlyALowerRoot`, for every cut and three sizes.
