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

**What that left.** On a quiet machine a snapshot of 2.9 s was refused at 30 s, twice. On a busy one, the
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

**A profile.** With 300 processes, each sender counted its messages by kind. The runs below had 22 cores and a deadline of
60 s, at loads of 73 before and 127 after. There was one of each, so only the counts say much.

| Thousands of messages | No fault | Restarts, before | Restarts, after |
|---|---|---|---|
| Greetings of the ledger | 0 | 99 | 40 |
| Probes and replies | 2 | over 82 | 57 |
| Reports of silent siblings | 0 | 59 | under 9 |
| Replies of "starting" | 0 | 19 | under 9 |
| Announcements | 29 | 55 | 58 |
| Word that a replica is ready | 0 | 32 | 29 |
| All | 123 | 596 | 448 |

In two runs between those, the snapshot spent its last 8 and 12 s with little but probes under way, at their full rate.
Only a probe finds a request that a restart has lost, so I take it that this one waited behind the others.

**The second fix.** Probes about calls get every second turn. One sibling reports a silence, and none if the replica is down
or starting. Such replicas share one period of probes, and are believed when they say that they are ready. In a crowd no
replica counts as silent before a later probe has come back, or four times the patience has passed, and none tells all
that it steps aside. A few seated replicas tell all newcomers but the first to wait. A replica that hands a wish over
times a greeting, and waits accordingly: a third of the replicas began 3 ballots, where they had begun 27.

**Cost.** In a crowd, a replica that is cut off from all other centers takes four times as long to notice that. One
that starts while none of those few is seated waits for its turn, up to 9 s among 300.

**What failed then.** An eighth of the probes' rate made the queue longer, and the snapshot took 33 s. Waits that follow the
hub's backlog left 32 ballots. Telling a proposer only now and then that it is outranked broke
`Crowd.AnOutcomePassesACollectorThatIsNeverDone`. Awaiting a later probe for an eighth of the deadline made a
cut-off replica cost 3.4 s.

**Still open.** The script now holds, at a load of 112, but with 23 s of the 30 for a snapshot of 2.7 s. The starts themselves
take 54 of 146 CPU-seconds. Every replica that starts still announces to all, and joins the solve.

**Tests.** `Crowd.FewAskAllWhenAReplicaOfEachCenterRestarts`, `Crowding.AProbeAboutACallPassesThoseThatOnlyLookForSignsOfLife` and
`Crowding.AReplicaThatIsSlowToStartIsLeftAloneUntilItSaysThatItIsReady`. The flood of messages, though not
the refusal, shows in `test_restarts_cost_few_messages` of `tests/round/test_open_bugs.py`.

**Since then,** announcements are [gathered, and starters leave the work to their siblings](../../decisions/network/gathering-announcements.md). The test is now `Restarts.CostFewMessages`.
