# A `.con` change of load counts a load behind an open breaker

`con-change-counts-a-dark-load`. It was found by a model tester of the changes of load in `.con` lists.

**How it showed.** A RAW bus has two loads of 100 MW, and one is behind an open breaker, in the export or in a study. Of
70 MW that were moved there, 35 arrived and 35 were lost load. A rise or fall of 70 MW was one of 35. With that load's
status 0, all was right. A unit behind an open breaker took its part of a change of generation in the same way.

**Cause.** `Movables::Editor` shared among the loads that were in service, whether or not their node was live.

**Fix.** The topology step notes the buses that are cut off: their connected part has no running unit and no closed tie,
or nothing for a unit to feed. What stands there bears no part. That is one pass over the branches for each snapshot, and
only in a model with an action that shares. Solutions of 0.8.0 keep the old way, by `shares_past_what_is_cut_off`.

**What that left.** A load whose only tie leads to a dark neighbour still bore its part, and so did one with only a static compensator. Since 0.10.0 the
base case's driver names the ties of dark parts, as one of the terms that are stored with the solution. `cut_off_dark_buses` then marks all that the
solver leaves dark, for solving and for reading alike. A snapshot with such a part builds its network a second time.

**Options that were not built.**

- Judging after the outage. Load that the outage itself leaves dark is just what a `MOVE` is there to pick up.
- Making RAW's nodes `bay` nodes. It would leave models of other sources, and loads behind a dead stub line, as they were.
- Taking the dark parts from the solution's list of islands. That leaves out a part whose tie is open at its far end.

**Test.** `tests/importer/test_lists_of_load_changes.py`, and `tests/solver/test_parts_judged_before_the_islands.py`.
