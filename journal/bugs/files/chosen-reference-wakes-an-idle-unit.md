# A chosen reference wakes an idle unit

> If a center's own file has no swing bus, and each of its plants has a running unit at 0 MW or below, one of those
> shares the slack.

`chosen-reference-wakes-an-idle-unit`. Found by a model tester of the clients and connectors.

**How it showed.** An area's only running unit stood at 0 MW. With `--area` it made 30 MW, and the tie carried 60 MW for
90. It first showed as a difference from the whole file's import, in one random network of 12.

**Cause.** `choose_reference` in `injections.py` must then mark a bus with such a unit. Every unit at a reference bus
shares the slack, even if a neighbour's reference outranks it.

**Fix.** A model with ties gets a reference of the importer's choice only at a plant whose running units all produce.
Otherwise it has none, and the solver chooses the angle.

**Cost.** If such a center is solved alone, its units at 0 MW take no slack.

**Test.** `tests/importer/test_idle_equipment.py`.
