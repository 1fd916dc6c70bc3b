# A solar plant makes a cut-off feeder the main part

`solar-plant-makes-a-cut-off-feeder-the-main-part`.

**How it shows.** An outage cuts off a feeder with most of the load and a static generator of 0.5 MW. The feeder is kept
as the main part and has no solution, and the real grid goes unstudied. pandapower loses 80 MW and solves the rest.

**Cause.** Any running unit but a converter or compensator could carry an island.

**Options.** The importer could mark such plants as `converter`. But a converter's power is not counted as lost, nor a
charging battery as load. That column is also equipment, while a plant's regulation and output change with each
snapshot, and written models would stay wrong. This was reasoned, and not built.

**Fix.** The center decides it for each snapshot of a named model. The topology step marks the units that share no slack,
and the solver adds whether they hold a voltage, since `--no-q-limits` gives a range to a unit that has none. Such a unit
neither keeps a part alive, nor gives the angle, nor takes the slack of `--slack reference`. Its power still counts as
lost. The mark is not taken from the unit's weight, which changes with the terms that the driver chooses after the
islands are known. MATPOWER cases, and solutions of 0.8.0, keep their rule.

A part that has only such plants and a tie to a non-member is [a pocket](pocket-fed-by-an-outsider-is-dark.md).

**Test.** `Plants` in `tests/solver/named_model_test.cpp`.

**The audit lagged behind.** Its `judge_survivors` still took any running unit for a source, and reported faults on the named
seeds 972000013, 124, 138, 680 and 738. A model that wrote neither side read both against `docs/controls.md`. The solver is right: an island
with no unit that holds a voltage or shares the slack has no equation for either. The audit now states that rule in its own words,
with the unit at a reference bus, converters, compensators and `--no-q-limits`, which a first trial had left out.
