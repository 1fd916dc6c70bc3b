# A series capacitor hid two noses

Bug `series-capacitor-hides-two-noses`, found by a model tester of the verdicts.

**How it showed.** Twin feeders were published on their lower roots, if a neighbour had the series capacitor of some heavily loaded line.

**Cause.** The test saw only the boundary's strongest mode, and one pole there excused any number of noses. An area whose sign had turned looked for no more.

**Fix.** Noses are counted. A block Krylov method gives all reversed modes, in each area and in the boundary system. Every nose of an area needs a mode that has passed a pole, and any mode that has
passed zero fails the root. The boundary's modes are now sought as flows, so the two earlier patches, for a turn of all angles and for the slack's scale, are gone.
J₀ has each series capacitor 0.003% smaller, so that round reactances leave nothing to rounding.

No new field crosses. An area's sign and its one bit count only to "two or more" and "three or more". Where poles excuse such an area, Newton's method from above must lead to no other root that passes.
That last step is a search, and no proof.

**What failed first.**

| Attempt | Result |
|---|---|
| Detuning by 0.07% | Cured 421132588 by luck, and published a root of kept case 311718 that the oracle calls lower |
| A start with every bus at 1.5 pu | It is not above the nose of a compensated feeder, since its source stands as high. Buses now start higher by what their capacitors add |
| Seeking the upper twin only after a curve had ended on the lower branch | The base case was refused, since only the other searches met the lower root |
| Taking a mode for a pole's if it rises in three steps of four | One that feels two poles rises in two. The last step now breaks the tie |
| Counting a pair within 37 degrees of the axis as twins | It lost `branch-23` of kept case 7820560, at 34 degrees. The bound is 18 |

**Cost.** Up to 64 more sparse solves in an area that has a lasting mode, and about ten exchanges where an area has two or more excused noses.

**Test.** `tests/solver/test_hidden_noses.py`, and `TwinFeeders.AreNotExcusedByAnyNumberOfSeriesCapacitors`.
