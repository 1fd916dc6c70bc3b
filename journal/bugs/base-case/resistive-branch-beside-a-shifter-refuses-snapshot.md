# A weak resistive branch beside a shifter got a snapshot refused

`resistive-branch-beside-a-shifter-refuses-snapshot`. A model tester of the solver's answers found it. It was never released.

**How it showed.** A path of 3 + j0.8 pu beside a phase shifter at -28 degrees made a lightly loaded snapshot `diverged`.

**Cause.** Any line that opened past the angle of its impedance was [a sign of the lower branch](lower-root-short-of-a-right-angle.md). A shifter holds a weak one open,
and further with less load, so the sign never cleared.

**Fix.** A line that must carry its load opens so fast that it delivers no more at higher setpoints. Only such a line is now a sign. A weak one can still look so, within
a few degrees of the angle at which it delivers nothing, and no local test tells the two apart there. So this sign alone makes a root *doubtful*: it is published if
the whole search finds no sound one. That search costs such a network about a hundred exchanges in each snapshot.

Ways that were weighed and dropped: a least turn, and the line's share of its buses' admittance. Both also pass a true lower root, at a light load or on a weak tie.
The oracle keeps the older, wider sign.

**Tests.** `AnglesOfAnyNetwork.ShowNoNoseAcrossAWeakResistiveLineBesideAShifter`. `ShowTheNoseOfAResistiveLineThatCarriesItsLoadAlone` guards the other side.
