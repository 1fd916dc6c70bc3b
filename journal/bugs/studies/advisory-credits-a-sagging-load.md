# An estimate took a load's fall for headroom

`advisory-credits-a-sagging-load`, found by a model tester of advisory studies.

**How it showed.** With 60 MW of headroom at the absent center, the loss of 85 MW was `estimated`.

**Cause.** `proved_by` in `src/study/headroom.cpp` allows 5% for what the network draws less. A unit's loss took 57 MW
off a load by its voltage, so 43 MW proved 95.

**Fix.** The study solves the proving outage again. What the units then give less than was lost is the fall of demand,
and it comes off the proof where it is over the 5%. If the study has not solved that outage, or the unit shares no slack
now, all of this center's load that goes with the voltage comes off instead.

**Wrong guess.** The outage's stored slack seemed to tell what was given. It does not: the absent center's units may
have reached their limits, and the slack then goes further for less.

**Cost and limits.** After a change of readings, fewer outages may be `estimated`. Another center's load sags only as
far as its equivalent shows, and a third center's unit that reaches its limit during the outage hides part of the fall.
Neither has been tried.

**Test.** It failed before the fix: `tests/study/test_headroom_that_others_gave.py`.
