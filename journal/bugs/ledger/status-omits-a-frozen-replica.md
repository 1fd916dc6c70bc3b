# The status of an upgrade omitted a frozen replica

Bug `status-omits-a-frozen-replica`, a model tester's lead.

**How it showed.** All replicas had the new program and one was frozen. No solution activated the version, and `held_back_by` was empty.

**Cause.** The list went by seats and connections, and a frozen process keeps both. Only the solution's proposer saw it miss the roll call.

**Fix.** A replica that sees a solution pass without the expected activation calls the others itself, and lists those that stay silent for a second.
Activation does not depend on that list.

**Cost.** One message to each replica, and later only to the silent ones. Among more than 63 replicas only siblings are called, so only the frozen
replica's own center names it. Nobody is named before the first such solution.

**Test.** `Upgrade.EveryReplicaNamesAFrozenOneThatHoldsItBack`.
