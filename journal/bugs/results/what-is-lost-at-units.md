# Losses left out what is lost at units

`what-is-lost-at-units`. A model tester found it, among the public bug reports of other tools.

**How it showed.** An outage that darkened a dispatchable load of 40 MW and a unit of 25 MW was said to lose nothing.

**Cause.** Only PD was counted, in two places.

**Fix.** One function sums what buses draw and make, for an outage's losses and for the state shown. The figures are the
snapshot's, without the unit's share of the slack. Older solutions did not store an outage's lost generation, and give
`null`.

**Test.** `test_what_units_drew_is_lost_load_and_what_they_made_is_lost_generation`. The audit of random networks now
holds both figures to the grid; it had demanded the old sum of PD, and failed on 14 networks until it counted the units.
