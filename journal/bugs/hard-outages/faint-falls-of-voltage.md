# Three mistakes in what a faint fall of voltage shows

A model tester of the solver's fixes found all three. The first two were regressions from [the cure for weak feeders](../base-case/weak-feeder-hides-the-lower-branch.md),
which made any fall at a plant at its limit a sign of the lower branch.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| `overload-published-at-160-percent` | `case39` at 150% of its load was published at 1.32 to 1.60 pu | The faint fall gave the root a lift. Newton's method came back, and so gentle a fall passed as `twinless`, which is published | A faint fall has no natural size, so a root with no other sign is never twinless |
| `unit-beside-a-capacitor-loses-solved-outages` | 7 of 56 solvable outages were `undetermined` | A small unit is always at a limit, and the bus between a series capacitor and its line falls on the upper branch too | The allowance holds again at a capacitor, and where buses fall together with one end while the other rises |
| `fixed-q-units-hide-a-lower-root` | A root at 0.93 pu was published, though its twin at 1.21 pu is sound. 0.4.0 did so too | Units on PQ buses are never at a limit, so no bus took the strict test | It holds at every running unit |

**Cost.** A root at which a unit on a PQ bus falls faintly takes the test with less load. In 2,000 random networks no count of the audit changed.
`europe-13k` and `strained-62k` solve as many outages in the same exchanges.

**What remains.** With the fixed outputs written as QMIN = QMAX, the third bug's outage is `undetermined`, where it had the lower root. Its upper root is not found.
By reading, not by test: a grid with no unit but the small one takes no strict test, and the buses that fall with a capacitor's end are followed only within its area.
Any fall at any bus also cured the third bug, but was not kept, since it moved a kept case to a twin at 1.85 pu when it was last tried.

**Tests.** `tests/solver/regressions/overloaded-network`, `units-beside-capacitors`, `units-of-fixed-output` has one for each, and each failed without the fix. The overload did so only without idle buses.
