# Outages on a low-voltage feeder were 17 tolerances out

Bug `outage-inexact-on-low-voltage-feeders`, found by a model tester of the solver's answers.

**How it showed.** A feeder with three loads of 10 kW hung on a network of 100 MW. After the loss of a small unit its last
bus was `solved` at 0.90081 pu, where 0.89914 is exact, and so its violation was not listed.

**Cause.** Every tolerance of the interior is a power, and 1e-5 pu is 1 kW. Behind 1,000 pu of impedance that much moves a
voltage by 0.01 pu. Only X-nodes had a weight for their impedance. The same held for the linear bound, for the margin
by which a plant switches, for the general path's tolerance, and for the band of a plant's limit in the base case.

**Fix.** `InteriorImpedance` finds the impedance of an area's furthest bus, by its best path to an X-node. Each of those
tolerances is narrowed until it moves no bus by over 5e-5 pu, down to 1e-9 pu. The lanes cannot simply take the narrow
tolerance, since the rounding of an owner's X-nodes leaves residuals of about 2e-6 pu beside them. So above 5 pu of impedance a
case also goes on until its step is under 1e-5 pu at every bus, and the area evaluates every question.

The first version read the steps after the evaluation, which has overwritten them by then. It changed nothing, as the
new test showed.

**Limits.** The impedance is that of the base case in the lanes, so an outage that leaves a bus on a far weaker path is
caught only by the older signs of weakness ([cured since](reserve-feed-escapes-the-narrow-tolerance.md)). Past 50,000 pu the least tolerance binds.

**Cost.** One search of shortest paths for each base solution and hard outage, and more iterations in areas above 5 pu.
`stitched-62k` and `strained-62k` take the same exchanges as before. The collapses of the latter took 4.0 s of CPU for 3.0 s,
on a machine too busy to say how much of that is the search.

**Tests.** `HighImpedance.AFeederOfKilowattsIsAsExactAsALargerOne` and `HighImpedance.APlantStopsAtItsLimitThoughItIsOnlyVarsPastIt`.
Both fail with the tolerances left as they were.
