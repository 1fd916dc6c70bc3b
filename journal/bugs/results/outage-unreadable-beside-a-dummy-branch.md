# Outages could not be read beside a dummy branch

Bug `outage-unreadable-beside-a-dummy-branch`, found by a model tester of the solver's fixes.

case300 had an idle bus on a branch of 99,999 pu in each of two centers. Some solved outages gave 500 when they were read.

The first guess was rounding in the lanes. But a read meets the stored tie flows by leaving small residuals at the buses, and it spread them by
least squares with equal weights. A residual of 1e-5 pu moves such a bus by 1 pu, so the steps did not settle.

Each residual is now weighed by what its bus tolerates, from its impedance to the boundary. Within 5 pu of that nothing changes. It costs one
number for each node of a packed network, and no stored format changes.

Test: `tests/solver/test_accuracy.py`. `HighImpedance.AnIdleBusOnADummyBranchIsReadAtItsNeighboursVoltage` checks
the voltages that are read, but passed before the fix too.
