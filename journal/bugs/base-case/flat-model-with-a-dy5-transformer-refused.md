# A flat model with a vector group and a phase shifter was refused

`flat-model-with-a-dy5-transformer-refused`. A model tester of the solver's answers found it.

**How it showed.** 13 buses with a phase shifter, negative star legs and one feeder behind a transformer of 150 degrees were `diverged` from flat voltages.

**Cause.** With the vector group, every start from the model's angles is useless, and the fallback had no other once the curve from no load had failed. The flat start at the no-load
angles got only a relaxation, and without the removal of circulating flows that the model's start has.

**Fix.** It has that removal now. It also takes the model's place in the fallback, if a line stands past a right angle at the model's start. No search is added.

| Of 374 random networks with phase shifters that are solved without vector groups | Refused with them |
|---|--:|
| Before | 5 |
| The flat start in the fallback, and a curve from it | 3 |
| No-load angles from the vector groups alone, and no other change | 7 |
| The fix, with those angles | 1 |
| The fix | 0 |

**Test.** `VectorGroups.ChangeNoMagnitudeOfAFlatModelWithPhaseShifters`, on those five. Seed 95 was refused again for a while, by [another cause](propped-up-low-bus-refused.md).
