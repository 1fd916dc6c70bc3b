# A paused hub kept dead replicas in reach

Bug `paused-hub-keeps-a-dead-center-in-reach`, found by a model tester of the core.

**How it showed.** While an idle hub replica was paused, `status` had a dead center in reach for 15 s. In
`paused-hub-activates-an-upgrade-during-a-rollback` the same let a protocol be activated while a replica was down for
its rollback.

**Cause.** The last roster of every hub was believed, and a hub that carries nothing is never found silent.

**Fix.** When one hub drops a replica, those that still list it are asked for a receipt. A silent hub's roster counts
only while no hub is heard.

A stopped replica stays in reach for about half a second, so the activation now
[calls the roll](../ledger/paused-hub-activates-an-upgrade-during-a-rollback.md).

**Test.** `Hubs.AnIdleHubThatHangsDoesNotKeepAStoppedReplicaInReach`.
