# The owner decides alone

> Which of a hard outage's exchanges can its owner do without?

## The problem

Between distant centers each exchange is a round trip, and each makes every other area solve. At `311f6ffe`, six drifted snapshots of `strained-62k` had
240 collapses. Most took two or three exchanges, but 14 took over 12, and up to 46. Traces of those showed four causes:

| Cause | Exchanges | Example |
|---|--:|---|
| A side of the turn lay so near the nose that fresh factors put it on the other. All areas then went in lockstep, with whole Jacobians | 11 to 22, and 8 to 18 MB | `generator-6437` |
| A plant of the owner's eased just before the nose, or its plan was lost at a corner. All areas went in lockstep, though the X-nodes moved by under 0.001 pu | 17 to 25 | `corridor-24529` |
| The turn seemed narrow, and all areas went round it | 7 to 100 | The same |
| A link failed for a dip, and was halved | Up to 46 | Cured by weighing dips |

The CPU had other causes. Of 29 CPU-s in the first snapshot's hard outages, the test of the branch took 30%, links 20%, the flat start beyond a nose 15%,
plans 11%, and the other areas' points 11%. The flat start nearly always used up its 40 steps, each with a whole factorisation.
After its first failure it switched a quarter of the plants, and then a sixteenth, and went the same way to the same failure, since the worst few decide.

## What changed

Against equivalents that are taken for exact, every search already ran with no exchange. So no new search was needed, only rules for what may be left unconfirmed.

| Change | By itself |
|---|---|
| A quiet turn is found against the last state's equivalents. The others only say whether the step to it passes a limit | 206 of 240 collapses. The other areas solve one or two points for three or four |
| Where the plan is lost, the owner goes from limit to limit alone, and offers those states as a plan | With the row above, the 37 collapses of `case6470rte` in `collapse_effort_test.cpp` take 151 exchanges for 187, and at most 10 for 31 |
| A turn whose review changes a sign is closed in on again, from the renewed sides | All 9 such turns were found again, with no lockstep. The collapses' bytes fell from 154 MB to 48 |
| The searches round a quiet turn are made alone first | 3 of 4 then ask nobody |
| The links of several plans in a row share their exchanges | Two fewer for each further plan, where the others feel the outage |
| Beyond a plain nose, the flat start ends at its first failure, and keeps the rows that have not moved | From 41 steps to 12 to 26. Its share fell from about 110 ms a collapse to 30 |
| A link that has failed twice is cut in four at once | The slowest snapshot's solved outages take at most 12 exchanges for 32 |
| A root that the owner finds alone is dropped as soon as the others' answers slide it back along the curve, and is not tested again if it is the curve's own | Up to 5 exchanges of a collapse across a border. The three `undetermined` outages take two tests of the branch for three |
| Beyond a plain nose, the last state's equivalents must leave the owner a root too, before all areas search | 11 of 290 hard outages of the fresh study 880101 took over 12 exchanges, and then 8. No verdict changed there, in the kept cases or in 900 fresh networks, forced down the large path |
| Steps alone do not count toward a long search, which a deadline ends first | Two more collapses of `case300` are ordinary ones |

With the first six rows and the weighing of dips, 7 of the 554 hard outages of those snapshots take over 12 exchanges, where 65 of 782 did. No verdict changed.

## What failed, and wrong guesses

- **Any switch in another area spoils a quiet turn.** Among thousands of plants one nearly always sits at a limit, and 79 of 210 turns were refused.
  A plant now counts if it could move a voltage by a tenth of the last step, and 2 are.
- **The owner's lockstep for any turn.** One that was not quiet was refused by the others, sought alone again, and so on until the budget ended: two kept cases became `undetermined`.
  What has failed once is not tried alone again until the chain has got further.
- **An area can tell by its angles that both ends of a question are one state,** and so that it is asked about a quiet turn. With no active power all angles are 0, so it gave the wider answer
  about an ordinary turn, and `limit-just-before-a-nose` had a margin of 0.413 for 0.899. That was on main for an hour, since I had not run the Python tests of verdicts. The question now says which it is.
- **Sparing distant areas costs no verdict.** In padded networks with narrow ranges it made 6 of 276 cases `undetermined`, where only the spared areas' plants held a voltage. Nobody is spared if the owner holds none.
- **Rounded Jacobians are good enough for the review of a turn.** They were made so to save bytes, and `AWideBorderFeignsNoTurn` then had a collapse at 0.112 for 0.844.
  With only the review exact again, it was `undetermined` after 300 exchanges. So they are exact from the moment that a review or lockstep fails, and it takes 68.

## What stands in the way

`lockstep-at-noses-fills-the-cycle` is not cured. At 400 ms, long searches end at the 47th round trip, and the outages begin at about the 19th. Six collapses of `case300` are in doubt,
and so get every search: 64 exchanges round the turn, 38 at a switchback, 30 for a central solver's attempts, and then 14 to regain a voltage. One of them has spent 18 on its curve.

| Tried | Longest |
|---|--:|
| As it is | 80 |
| The way round ends after 24 exchanges backward | 69 |
| It has 32 exchanges in all | 69, and four of the test's outages were still `undetermined` |

Only budgets that gut those searches would fit into 28, and they are what finds the states of padded networks. Neither was kept. A cure must make a step in lockstep pass several limits.

Padded networks with narrow ranges still have 0.9% `undetermined` (10 of 1,068). Nine of them are the searches' doubts: in six of seven networks, a flat turn with no voltage held, a lower start and over
twelve plants. The oracle would accept a collapse in those six, but the way round shows nothing that tells them from seed 1125, where it is false.

Those 8 of 290 are 2.8%, where the aim was 2%. In two, a plant eases just before a turn that the other areas feel, and all go in lockstep: 34 and 91 exchanges. In two, all go round a turn that seems narrow.
The other four take 13 to 15, for a nose that lies in a neighbour or a link that is cut three times.
