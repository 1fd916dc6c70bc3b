# A version was activated while a replica was down for its rollback

Bug `paused-hub-activates-an-upgrade-during-a-rollback`, found by a model tester of the core.

**How it showed.** A paused hub still listed the stopped replica. A solution activated the version, and the old program
then exited. [Doubting that hub](../network/paused-hub-keeps-a-dead-center-in-reach.md) left half a second of this, and
a machine that loses its power stays connected for longer.

**Cause.** The gate went by reach, which is only a hint.

**Fix.** The proposer of such a solution calls the roll, and activates only if the boot in every seat echoes that call.
All run 0.8.0 by then, so no older program gets the message.

**What was dropped.** The promises of the ballot would have needed no message, but may be minutes old. At first
the call was not repeated, and an older test with lost messages then saw no activation.

**Cost.** One round trip, once. A replica that hangs holds the version back, and delays each combiner's first solution by
up to a second, or more in a crowd. One that stops after its echo is as late as one that stops after the decision.

**Test.** `Upgrade.WaitsForAReplicaThatOnlySeemsToBeInReachAndDelaysOneSolutionForIt`.
