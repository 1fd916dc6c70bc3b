# Many breakers at a busbar got a snapshot refused

Bug `many-breakers-at-a-busbar-get-a-snapshot-refused`, found by a model tester of the models. Listing a busbar with 600 bays made a sound base case `diverged`.

**Cause.** Each listed breaker is a line of 1e-7 pu. The bus summed products of 1e7 pu that should cancel.

**Fix.** A line's current is its admittance times the difference of its voltages. That was not enough for 600 equal bays: the last bit of each bay's voltage drives 1e-9 pu, all the same way.
So at a bus with 32 or more such links, each link's flow is taken to balance its bay, within that rounding. No tolerance is wider.

**Test.** `ABusbar.GivesTheSameVoltagesWhenItsBaysAreNodesOfTheirOwn`, with up to 5,000 bays.
