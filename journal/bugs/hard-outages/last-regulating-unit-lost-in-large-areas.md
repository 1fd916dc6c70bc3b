# The loss of the last regulating unit, in long steps

Bug `last-regulating-unit-lost-in-large-areas`, found by a model tester of the solver. With areas of 130 or 600 buses, the outage was
`solved` at up to 3.15 pu, or a false `collapse`. Its cause, fix, cost and test are those of [the probe](last-regulating-unit-lost.md).
