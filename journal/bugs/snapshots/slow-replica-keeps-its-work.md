# A starved replica kept its work

Bug `slow-replica-keeps-its-work`, found by a model tester of the core.

**How it showed.** One replica ran for 2 ms in every 62. Snapshots took two to four times as long, and some were
refused.

**Cause.** A replica that runs in fits stepped aside only if its peers were far.

**Fix.** Among near peers it does so once it has lost 40% of its time over about a dozen ticks, unless a sibling loses
20%. Near replicas may share a machine, so single stalls count for nothing. The script's snapshots then took 0.3 to 0.9
s, against 0.6 s with no fault.

**What failed.** Counting the ticks that were over 30 ms late passed the script, but took five snapshots to notice. On a
busy machine ticks are longer, and the same fits made them only about 30 ms late.

**What is left.** A replica whose disk or workers alone are slow still keeps its roles.

**Test.** `Suspicion.AStarvedReplicaStepsAsideAmongNearPeersToo`.
