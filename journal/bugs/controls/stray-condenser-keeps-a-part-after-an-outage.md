# A condenser that regulates another island keeps a part alive after an outage

`stray-condenser-keeps-a-part-after-an-outage`. A model that tested the cures for 0.10.0 found it. It is partly open.

**How it showed.** An outage cut a town and such a condenser off from the only plant. One center reported 100 MW as lost. Two left the outage `undetermined`.

**Cause.** If both islands have ties, only the base case's driver knows that they are two. The area still counts the unit when it chooses the part that survives.

**Fix.** If the watched island is dark, the area knows that from `dark_ties`, and ends the regulation.

**Open.** If it is live, the area needs the islands of its pieces among the terms of the base case. That takes a new field, and has not been tried.

**Test.** `test_a_condenser_that_watches_another_island_carries_no_part_after_an_outage` in `tests/solver/test_parts_judged_before_the_islands.py`.
