# The overload of a coupler was no violation

`overload-of-a-coupler-is-not-judged`. It is what the fix of `ratings-of-couplers-are-dropped` left, which a model
tester of the part "connectors" found. A UCTE coupler of 500 A carried 577 A, and was only named at the import.

## Cause

A closed switch merges its nodes, and so has no flow and no limits.

## Fix

A rated switch of UCTE, RAW, pandapower or CGMES gets a branch of its name and of no impedance in series, which bears
the limits. The switch stays, so lists, traced outages and snapshots are as before. Turning the switch itself into a
branch would have broken those. Under the new rules the solver takes that branch for a switch, so units on its two sides
remain one plant.

Each rated switch costs a bus and a branch in the equations. One that an unrated switch bypasses has no determinate
flow: it gets none, and is listed. Until protocol 9 is active the branch is an ordinary one, and the two sides are two
plants.

With every switch of SmallGrid and of Espheim rated, no base flow moved by more than 0.003 MVA, and the outages kept their
verdicts and losses. From the split to the results took a quarter longer.

## Test

`tests/importer/test_rated_switches.py`.
