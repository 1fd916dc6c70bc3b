# Refusals stalled in an overloaded crowd

Found by a model tester, with 104 real centers that got snapshots faster than they could solve them.

**How it showed.** Fifteen snapshots stayed pending for up to 160 s, with a deadline of 20 s. In a second run nothing was published for a minute after the rush. No answer was wrong.

**Causes.** The simulator showed the first two, and the tester's ledger the third.

1. Inquiries fed themselves. Every 400 ms one more replica asked all others about each snapshot, however many had done so already, and asked again each second. Inquiries and their reports became four fifths of the messages.
2. Every replica probed all others for as long as any snapshot waited for its refusal, even one that was only superseded.
3. Late replicas excused each other without end: nearly all of 290 slots in a row were such declarations. They are urgent, and a refusal was not.

**Fix.** After three inquirers the turns double with each further one, and so does the wait after three unanswered inquiries. From 64 replicas on, both also grow with the
measured strain, a superseded snapshot gets no survey before its deadline, and later surveys thin out. A refusal goes ahead of models, and becomes urgent after eight slots of declarations.
All of this changes only when something is asked or proposed.

The simulator sent 26 snapshots, one a second. Each row adds to the one above, and is one run.

| Outcomes, of 26 | 24 centers, 0.02 cores a replica | 40 centers, 0.04 cores |
|---|---|---|
| One snapshot alone takes | 5.5 s | 3.5 s |
| Before | 1 after 70 s | 2 after 70 s |
| Inquiries back off | All after 70 s | All after 60 s |
| Fewer surveys, and refusals that become urgent | All after 50 s | All after 40 s |

**What failed.** With a refusal urgent after three slots, as in that last row, it duelled with a collector that was about to leave it a slot, and `Crowd.AnOutcomePassesACollectorThatIsNeverDone`
failed. Eight gives the same times. I also took the queue of refusals to hold nothing else, but a solution waits there behind its own snapshot's refusal. The ledger's storms caught that.

**Limits.** Refusals still come late during such a rush: the last came 22 s after it had ended. With a hundredth of a core for each replica, 14 centers had no outcome after 70 s, with this fix as without it.
One snapshot alone takes half of the deadline there, and I did not find what takes the rest.

**Tests.** `Overload.ACrowdRecordsEveryOutcomeOfARushAndPublishesAgain` and `Crowd.ARefusalIsNotStarvedByAnEndlessContestOfDeclarations`. Both fail without the fix.
