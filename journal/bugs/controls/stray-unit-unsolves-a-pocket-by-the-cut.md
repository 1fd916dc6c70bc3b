# A plant that regulates another island left a pocket unsolved

`stray-unit-unsolves-a-pocket-by-the-cut`. A model that tested the cures for 0.10.0 found it.

**How it showed.** A plant of 20 MW regulated a bus beyond an open line. A boundary fed its island in one center. In two, the island had no solution.

**Cause.** [The earlier fix](condenser-island-is-unsolved-not-dark.md) named watched pieces only for units that share no slack. So this one counted as holding its island's voltage.

**Fix.** A half names them for any unit, and adds its own piece if one shares the slack. The driver then counts the unit, but not its voltage. The topology step offers
such an island its boundaries, also those with only a flow.

**Cost.** The driver learns which pieces such a plant regulates. No field is new.

**Test.** `test_a_pocket_is_fed_whose_plant_regulates_another_island` in `tests/solver/test_parts_judged_before_the_islands.py`.
