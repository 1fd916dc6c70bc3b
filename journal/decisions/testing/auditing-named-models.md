# Auditing named models

> How are switches, ladders of limits and schemes audited at random, when the oracle knows none of them?

Each state must equal the base case of a snapshot with the same switching. That base case merges nodes and has no scheme, so it shares little with the outage's path.
A second power flow with all the controls was not written, since `--controls` already compares those with one.

**First run.** Seeds 100000000 to 100000399 gave 203 faults.

| Faults | Cause |
|--:|---|
| 120 | [One scheme offset another's shedding](../../bugs/controls/one-scheme-offsets-anothers-shedding.md), but for two in which the audit let a load in another island do so |
| About 45 | [A listed switch changed the start](../../bugs/controls/listed-switch-changes-the-start.md). One was a refusal, and the rest turned the angles of an island with no reference |
| 24 | [A dead tie fired its scheme](../../bugs/controls/dead-tie-fires-its-scheme.md) |
| 12 | The audit's own: as a snapshot, an unsolved island became the main one, or solvable |
| 1 | The audit's own: with all plants but one at a limit, two states were legal |
| 1 | The audit's own: parts of 494 and 497 MW, of which either may survive |

Angles are now compared only in islands that have a reference. Elsewhere they rest on a stored angle, which a split bus does not define.

**Cost.** A model takes about 1.2 s of CPU time.

**After the cures,** those seeds and 100000550 to 100000999 had no fault. Seed 100000490 stopped the range between: one settling conductor passed the harness's guard of 2,500 exchanges.
It does end, with no fault, so that guard now allows as many for each round.

**The closing run** has not been made. Its seeds are 810000000 to 810002999.
