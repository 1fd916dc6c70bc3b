# Three leads on rounds and links that were ruled out

A model tester read five leads in the code. Two were bugs: [one](one-overdue-replica-refuses-for-its-center.md) in refusing alone, and
[one](../network/cut-collapses-the-pace.md) in the uplink's estimate. These are the others.

**A lost long reply is never sent again** (`Calls::serve` in the store). It is held back only while the link to that sibling is
seen busy at least every 3 s. That was for ever once [a dropped packet stayed in flight](../network/dropped-packets-stay-in-flight.md), which is
cured. `SlowLink.ALongReplyThatIsLostIsSentAgain` shows the repeat. Traffic without a lull of 3 s would still put it off; that was not shown.

**A restarted replica supersedes a snapshot that is being solved.** The simulator seemed to show it in 3 of 18 restarts, and I
wrote a fix. The same three failed with it, and no replica had overtaken anything: the later snapshot had been published first, which
P3 must honour. A replica overtakes only as it chooses, and one that has just started takes the first snapshot whose
pin it learns, with no other to choose from. Forcing the later pin to come first changed nothing. The fix was dropped.

**A refusal comes a whole deadline late.** By reading: it needs an overdue majority in some center. A center counts from its
own submission, across restarts, so no center with a running majority waits longer than a deadline from its submission.
The wait is longer only if no such center has submitted, and all of them have restarted since they heard of the ID. Believing
the minority that remembers would let [one wrong clock](../runtime/one-slow-clock-refuses-a-snapshot.md) refuse a snapshot again.
