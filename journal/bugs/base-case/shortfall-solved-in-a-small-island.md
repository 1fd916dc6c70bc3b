# A small island that lacked power was solved

Bug `shortfall-solved-in-a-small-island`, found by a model tester of the solver's answers.

An island with a load of 5 kW lost one of two cables, and then needed 3% more than its unit's PMAX. The outage was
`solved`, since the lack of 0.16 kW was within the interior's tolerance. The cause and the fix are those of
[the low-voltage feeder](../fast-path/outage-inexact-on-low-voltage-feeders.md). In an area with no tie the lanes must reach the narrowed
tolerance itself, since a lack of power at the unit's own bus shows in no step. The general path narrows the power at
which units count as overdrawn likewise.

An island whose impedances are all low keeps the usual tolerances, so there a lack of under 1 kW can still pass.

The test is `HighImpedance.AnIslandOfKilowattsCanRunShort`, which fails on both paths without the fix.
