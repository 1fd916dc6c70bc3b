# Trying reliefs and shared studies

> Do factors, plans and chains keep the manual's promises, also under faults, and are that day's changed tests as strict?

The tester wrote none of the feature. All ran as real processes on four crowded cores. The solver's own test takes its
differences from the same solver, so the reference here is another Newton power flow, `tests/support/central_factors.py`.
It takes only its start and the limit states from the centers' answers.

## What held

| Promise | How it was tried | Result |
|---|---|---|
| Factors are derivatives, to 0.002 | `test_reliefs_of_random_networks.py`: 92 plain networks, half of them cut anew, under both slack rules. DC lines, splits, ties as the element, ties open at one end, and every control of every center, listed or not | Over 40,000 factors of some size agreed, in every field |
| The same in named models | 46 networks in both stages. The reference knows no named model, so these are differences of studies, to 0.004 | About 1,600 agreed. One was 5e-6 pu a MW off, which is within a study's own error |
| A plan gives `after`, stays in its room and balances. `new_violations` are all there are | Each plan was submitted as a snapshot | Over 800 plans, and none differed |
| About the fewest MW | A rival trades between the units whose factors differ most | It never cured where Tieline did not. See below for the MW |
| Titles stay text, and bad requests are refused | Markup, escapes, a null and line separators, in the commands, Python and the console. 37 odd requests | All held. No title was in a log or a metric |
| A failed replica costs only time | `test_reliefs_under_faults.py`: three chains of three shared reliefs at a time, beside snapshots, with 24 kills, pauses and empty disks | 1,803 studies. All were done, with the answers of a calm run at every center, and none showed another's changes or element |
| A failed center changes no answer | The same, with 19 faults of whole centers. Emptied ones returned from backups | 433 were done and right. 33 failed or were gone, for the manual's reasons |

## What did not

**A plan could be `cured` and do harm.** Only the relieved stage was judged. A plan for the instant stage took another line past a
scheme's trigger, and the settled stage of the same outage went from 158 to 210 MVA against 140, or lost 10 MW of load. No random
network showed it: it came from reading the search. My first scene did not show it either, since a plan that passes
the trigger in the base case only widens the band. Trials now judge both stages and the lost load (c7cf9f13).

**Small plans could have twice the MW they needed,** under the shared slack only: 2.9 MW for 1.4, and two more like it. The first
part of a move does nothing to a unit that the slack holds at a limit. The same commit tells the search so, and all three now pass.
The rival's first complaints were my own mistake: it had stopped nearer to the limit. It now counts only if it relieves as much, and may be a quarter cheaper.

**A study that failed could still be shared.** When a whole center fails during the hand-over or the plan's trials, those that have the study keep it.
Their results were right. The manual promised too much, and now says this. Two cures were weighed, and neither built:

- Sharing only after the plan leaves the same gap in the hand-over. Each relief would also hold one of a replica's eight places while its trials ask for another, so eight could shut each other out.
- Closing that gap is an atomic commit, which leaves every neighbour pending while the asker is down.

The reference itself was wrong three times: about the open end of a tie, whose factor is rightly 0, about a tie to an isolated bus, and
by rounding on a base of 1 MVA. Each was mended, and the network then agreed.

After these cures, 24 fresh networks and 12 more faults, with 604 studies, broke no promise.

Not tried: cuts between centers, and a reference of my own on a large network.

## The second reading of changed tests

| Change | Reading |
|---|---|
| e460ebdb, the long step | Stricter: both paths are audited, and the old assertion stands for the general one |
| 212617ee, one text field | As strict. The equality also fails if the title is not text, and the audit bounds and searches it |
| 2075d718, listed as d4cb1d3e: a history goes to the replica that asked | The harness was wrong, and catching up is now run |
| 9b11e62b, b3cde003, d11e4cd3: cautions and cured bugs | Old dangers keep every view. Each lost mark became a plain failure, and most gained an assertion |
| d11e4cd3, the lagging backup | The old scene could fail to lose anything. The assertions are the same, and fail if nothing is lost |
| 17ec33e3, shared orders in the simulator | Same draws. A center's own studies have the old rule, and shared ones a new one |
| a3e96dcc, a214ee1d: growth, the duty and hubs | The bounds are the same, but the scenes follow the design: busy cores, or a wide area. Nothing bounds the requests of members with cores to spare, by intent |
| 3400b467, restored details | **Weaker:** the fault had shrunk to the merged details. The whole old fault is back as a second test, which allows one fresh attempt for a batch that nobody can restore. Today it needs none |
| f79ef428, factors that are left out | It follows the interface, which lets those under a thousandth go |
| c7cf9f13, new violations | **Weaker:** a row of the other stage could stand for a missing one. Mended |
| 8e2fc2c0, 04c54c40, 4bb2d803 | No assertion, limit or seed changed. The storm has the same faults, and waits for the last |
| 2c3bf0be, 38331263: the bytes of an exchange | The new Jacobians are left out as those that they replace were. The bound now counts rows, not their code, so it can fail, and it is 1% lower |
| fd95f06d, the reversed transformer | The old refusal was lifted on purpose. The same files must now give one tie, and three windings keep the refusal |
