# A center that froze while the hubs failed went unnamed

Bug `frozen-center-hides-behind-failing-hubs`, the cost of [an earlier fix](lost-hubs-get-every-center-blamed.md) for a
model tester of the core.

**How it showed.** In the simulator a member and the hub froze together, and the refusal named only the hub.

**Cause.** A replica's view was fixed at the deadline, when the member's silence was still excused.

**Fix.** The view lists such centers as doubted, and also those that have been silent for under half a second. One that
stays away once direct links have had their time becomes unreachable. The inquirer waits up to 3 s for that, unless the
center testifies.

**What failed.** A doubted center that testified to a pause was named too, at first. But on a hundredth of a core the
handshakes stall every replica, and healthy centers were named, also once witnesses were exempt. So a center that has
submitted, and is back before its absence could be proved, is not named. The hubs are.

**Cost.** The ledger's refusal can come up to 3 s later, if a center falls silent at the last moment or with the hubs.

**Test.** `FailingHubs.HideNoCenterThatFreezesWithThem`.
