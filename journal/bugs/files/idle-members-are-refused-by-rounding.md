# Idle members are refused if their file is rounded the wrong way

`idle-members-are-refused-by-rounding`. It was found by a model tester of the borders.

**How it shows.** Of six solved RAW files, three were refused. In two of the others, a harmless outage was a
`shortfall`.

**Cause.** A solved file leaves an imbalance of about 0.0001 MW. Idle units can only rise, so a surplus has nowhere to
go. It is what the fix of `idle-members-leave-no-slack` left.

**Fix.** Where idle units share the slack, each may fall by 0.01% of its PMAX, and by at most 4e-4 pu, which is within
the tolerance of `verify`. All six files are now published and verified, and their outages solved.

**Weighed.** The same MW for every unit would let the range of the slack tell the smallest unit's PMAX. Now it does so
only in an area whose units all exceed 4 pu.

**Cost.** Such a unit may be reported up to 0.04 MW below PMIN. A greater surplus is still a `shortfall`. Rounding can
cause one if the units are small and a tie to an outsider has very little impedance.

**Test.** `tests/importer/test_edges_of_borders.py`.
