# The lone survivor was blamed

Bug `lone-survivor-is-blamed`, found by a model tester of the fixes to hubs and refusals. [The cure of a changed reason](lone-refusal-turns-late.md) caused it.

**How it showed.** Two of three centers were killed, and the third refused alone. Its replicas then restarted in turn. When the others returned, the ledger named only the survivor.

**Cause.** With no witness left, a center that had refused alone was taken for the one out of reach.

**Fix.** The centers that have not run throughout are named first.

**Lead left.** That tester once saw `unreachable` still turn into `late`, when a hub's center and another were paused 0.6 s before the deadline. That is [a bug of its own](lone-refusal-is-late-behind-paused-hubs.md).

**Test.** `Refusal.NamesThoseThatWereDownThoughTheSurvivorHasRestarted`.
