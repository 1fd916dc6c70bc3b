# An equivalent branch at a border acted as a transformer

A model tester of the importer found `equivalent-branch-at-a-border-gets-a-false-ratio`. With a neighbour at 380 kV and
a point at 400, a line carried 140 MVAr for -24. 0.7.0 was right.

## Cause

An equivalent branch has the ratio of its ends' nominal voltages. A boundary point borrows its nominal voltage from a
neighbour, only as a base.

## Fix

An equivalent branch to a point has no ratio, as in its owner's file alone. A tee, and a level that a switch joins to
another, borrow their base too. There the ratio now goes by the voltages that the file states.

## Test

`test_an_equivalent_branch_takes_no_ratio_from_the_neighbours_nominal_voltage`, in
`tests/importer/test_borders_and_old_exports.py`. None covers the tee or the joined level.
