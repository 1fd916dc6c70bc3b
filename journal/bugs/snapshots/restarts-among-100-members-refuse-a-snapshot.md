# A restart in each of 100 centers got a snapshot refused

Bug `restarts-among-100-members-refuse-a-snapshot`, found by a model tester of the core.

**How it showed.** With 300 replicas on twelve cores, a snapshot of 6 s was refused at 30 s when a replica of every
center started during it.

**Cause.** Probably the messages that the starts bring. In the simulator, 50 starts among 50 centers raised a snapshot's
messages from 64,000 to 160,000. Of the 96,000 more, 50,000 were probes and their replies, 24,000 the ledger's
greetings, and 15,000 reports of silent siblings. That snapshot took no longer, since the simulator has no hubs and no
shared cores.

**Fix.** In part. Among many centers, a replica that has said that it is starting is probed only twice in a deadline,
until it says that it is ready or its center needs it.

**What is left.** The bug is open. On a quiet machine a snapshot of 2.9 s was refused at 30 s, twice. On a busy one, the
restarts raised the messages through hubs from 137,000 to a million, and the CPU time from 31 s to 217 s, of which
arithmetic was 26 s. The first hub's thread was always running or waiting for a core, even with no fault. A third of the
replicas counted 49,000 probes and 76 ballots, and the starters 57 ballots, for eight slots.

**What failed.** An attempt gave the ledger's waits a floor that grows with the crowd, left silent replicas unprobed while
their center could spare them, and reported no sibling that was down or starting. The floor broke the time limits of
`Crowd.FewTakeOverFromACollectorThatHangs` and `Crowd.ARecordIsDecidedThoughNoReplicaHearsItsSiblings`. Its one run with
100 centers, at a load of about 140, refused a snapshot before any fault, and it is not known whether the load was the cause.
So it was withdrawn.

Its parts were then measured with 22 simulated centers, where a snapshot relays 5,000 messages, and 24,000 to 28,000 with
restarts. Over three seeds, waits that follow the backlog, with fewer reports, gave 17,000 to 26,000. Sparing the probes too
gave 14,000 to 19,000, and the floor on top of that 17,000 to 25,000. So none is a cure, and at that size the floor gains nothing.

**Test.** `Crowding.AReplicaThatIsSlowToStartIsLeftAloneUntilItSaysThatItIsReady`. The flood of messages, though not
the refusal, shows in `test_restarts_cost_few_messages` of `tests/round/test_open_load_bugs.py`.
