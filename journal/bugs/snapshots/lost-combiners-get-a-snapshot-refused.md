# Lost combiners get a snapshot refused

> Partly cured.

A model that tested 0.9.0 on separate machines cut the power of each combiner in turn, during a base case of 7 s. Two losses cost 48 verdicts, and three the snapshot.

**Cause.** A successor drives the base case from its start. A standby ran beside the combiner only where siblings are far from each other, and none took the place of one that was promoted.

**Cure.** Across a wide area the second fit replica also drives any base case that has taken a fifteenth of the deadline. Once it is promoted, the next begins.
A lost combiner then costs about that fifteenth, and not all that it had done.

**What failed.** At first any replica stood by that found itself second. In a test where each driver stalls as it begins, all 42 then drove the base case.
Now one does so only if at most two of those ahead of it are connected.

**Cost.** A long base case has twice the questions. They go to other replicas than the combiner's.

**Still open.** Eight combiners that each die at the very end of their base case still get the snapshot refused. That needs checkpoints of a driver, which is a coroutine.

**Tests.** `LongBaseCase.HasASecondDriverAlsoAmongNearSiblings`. What is open is in `tests/round/costly_minority_test.cpp`.
