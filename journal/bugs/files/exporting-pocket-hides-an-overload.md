# A pocket that exports hid the overload of its second line

`exporting-pocket-hides-an-overload`. A model that tested the cures for 0.10.0 found it. No release had it.

**How it showed.** A wind farm of 200 MW exported over two boundaries without a range. With one line lost, the other carried 103 MW and not 197, and no violation was listed.

**Cause.** [The bound on feeders](pocket-is-lit-by-half-its-need.md) weighed them by what they deliver. One that exports or rests weighed 10 MW, so the farm took the slack.

**Fix.** The weight goes by the size of the flow in either direction, and is never under the 10,000 MW of a unit without limits. The size alone would have left the bug to a boundary that states only a voltage.

**Cost.** Feeders under 10 MW share alike, so the smaller reaches its bound first.

**Test.** `test_a_farm_that_loses_one_boundary_overloads_the_other` in `tests/solver/test_parts_judged_before_the_islands.py`.
