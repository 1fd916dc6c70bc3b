# A crowd's survey blamed healthy centers, or was skipped

Bug `survey-among-100-members-blames-healthy-centers`, found by a model tester of the core.

**How it showed.** Among 300 replicas on four cores, a refusal named 96 running centers. In
`refusal-among-100-members-leaves-out-a-paused-center`, a deadline that closely followed another had no survey, and its
refusal left out a frozen center.

**Cause.** Before a deadline every replica probed all others: 90,000 probes through one hub. So it could be done only
every few seconds, and those with an old view still voted.

**Fix.** From 64 replicas on, one replica in each of seven centers surveys, for all snapshots and as often as needed.
The rest say that they have not, and cannot outvote the seven. One that hears no inquiry after its deadline surveys for
itself, since it may be cut off. This needs protocol 9.

**Cost.** If all seven centers are away, a center that has only fallen silent may go unnamed.

**What is left.** Both were checked in the simulator only, with 70 centers. Their scripts need a quiet machine, and were
not run.

**Test.** `Crowding.ACenterThatFreezesBetweenTwoCloseDeadlinesIsNamedAfterFewProbes`.
