# A board on its reserve cable was 50 tolerances out

Bug `reserve-feed-escapes-the-narrow-tolerance`, found by a model tester of the solver's fixes.

**How it showed.** A 400 V board of 10 kW lost its transformer, and was left on a cable of 1,050 pu. It was `solved` at
0.90278 pu, where 0.89778 is exact, and two violations were not listed.

**Cause.** The [narrow tolerances](outage-inexact-on-low-voltage-feeders.md) went by each bus's best path in the base case,
which the outage takes away.

**Fix.** `InteriorImpedance` counts every line, with the best path to its nearer end. The path that replaces a lost line
takes one such line and two best paths, so it is at most three times that figure. Outages of several lines have no such bound.

**Cost.** An area with any line of over 5 pu, even beside a strong one, now has the narrow tolerances and no linear bound.

**Tests.** `tests/solver/regressions/reserve-cable`, which failed before, and
`HighImpedance.ABoardThatIsLeftOnItsReserveCableIsExact`.
