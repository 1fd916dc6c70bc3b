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

**What is left.** The greetings, the reports and two probes for each pair of replicas remain. The script needs a quiet
machine and was not run, so it is not known whether this is enough.

**Test.** `Crowding.AReplicaThatIsSlowToStartIsLeftAloneUntilItSaysThatItIsReady`.
