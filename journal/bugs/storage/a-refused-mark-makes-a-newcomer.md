# A refused mark makes a newcomer

> A replica whose disk was full for a part of its start voted before it had copied what only one sibling held.

**How it showed.** Seed 1626 of `WholeSystem.KeepsEveryPromise` failed P6, after changes to the probes had moved every later draw. A power cut took one replica's disk, and that replica's new disk was
full for some seconds. It became ready while only one replica of three held a confirmed submission. Nothing was lost, since its health stayed 503 until it had copied the rest. The bug is older than those changes.

**Cause.** A start that lacks room puts off the copying of decided snapshots, and writes the row `newcomer` so that its next start knows. If the disk refuses that row, the start gives up the plan, as there may be room
by the next try. But a refused row stays among the changes in memory, where reads find it. So the next try took the replica for a newcomer, and put the copying off although it had room.

A first guess was that the emptied ledger had not yet learnt that this replica had caught up once. A trace showed that it had learnt later slots by then.

**Fix.** A start whose flush is refused takes back the row that it had just written.

**Test.** `LostBlobs.AStartWhoseDiskWasFullForAWhileCopiesWhatIsScarceBeforeItServes`.
