# Models whose angles had different references could be refused

Bug `areas-on-references-of-their-own-refused`. A model tester of the solver had left the lead that the curve from no load fails whenever branch 2101 of
`case1888rte`, a series capacitor, is a tie.

## How it showed

With that tie, and each area's stored angles turned by a drawn amount, three of six cuts were refused as `diverged`. Centers that write their own models have no common reference.

## The cause

The first start took each X-node halfway between its two ends, however far apart those were. So it was useless, and the case was left to the curve from no load, which an area that resonates with
its half tie can end. The [relaxation from flat voltages](sound-snapshots-refused-for-ever.md) had cured only some cuts.

## The fix

The conductor turns each area's angles by the mean gap across its ties, if that is over half a radian. An area turns its own start to the X-nodes that it is given. Nothing new crosses.
All six cuts are solved now, four of them directly. A smaller gap is left alone, so that ordinary starts stay as they were.

The curve from no load still fails with that tie. Six flat models of it are all solved, in 11 to 81 exchanges.

## Test

`AreasOnReferencesOfTheirOwn.AreSolvedAsQuicklyAsOnOne`.
