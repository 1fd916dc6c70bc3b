# The first long step crossed to another branch, and that passed for a nose

Bug `nose-rests-on-the-first-long-step`. A model tester of the solver's answers found it, as a lead on real processes.

**How it showed.** In an island made from `case14`, a margin was 0.036 for 0.238. Solved as large networks, the kept cases had five more, of which two were false collapses.

**Cause.** The bracket lay between the base solution and a point on a branch close by. Nothing could put it in doubt: the base solution always holds as a last state, and there is no waypoint before it.

**Fix.** A nose before which no other state has held is doubtful, and goes to lockstep where that can be afforded. Probing it in the largest networks was tried, and
[costs too much](margin-of-a-large-network-passes-a-turn.md).

**Cost.** In eight studies of up to 3,120 buses near collapse, 4 of about 600 collapses more go to lockstep, for 12 to 26 exchanges each.

**Test.** `ANoseThatRestsOnTheFirstLongStep.IsFollowedAgainInLockstep`.
