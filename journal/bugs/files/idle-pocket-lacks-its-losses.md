# An idle pocket could not get its losses

`idle-pocket-lacks-its-losses`. A model that tested the cures for 0.10.0 found it. No release had it.

**How it showed.** A wind farm in a calm had 0.2 MW of load and 0.6 MW of losses, behind a boundary with a voltage, no flow and no range. The snapshot was refused as a `shortfall`.

**Cause.** [The bound on feeders](pocket-is-lit-by-half-its-need.md) went by the loads alone.

**Fix.** It also counts what the branches lose in iron and by their charging current, and 1% of the shunts' MVAr. A fixed floor of some MW would hide the blackout of a small pocket.

**Test.** `test_an_idle_boundary_covers_the_losses_of_an_idle_farm` in `tests/solver/test_parts_judged_before_the_islands.py`.
