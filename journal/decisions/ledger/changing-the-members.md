# Changing the members of a running federation

> How does a running federation admit, lose or grow a center?

A federation must admit centers, let them go, move a replica and grow a center, and lose nothing on the way. The ledger,
the vault, the rounds, the transport and the HTTP server were all written for one membership that never changes.

## Options

Only the third was built. The others were rejected by reasoning, so there are no figures for them.

| Option | For | Against |
|---|---|---|
| Joint quorums, reconfigured in place | No pause | Joint quorums solve overlapping slots, and ours never overlap. Five parts would each get a second mode that almost never runs. |
| Restart each replica, but hand its seat to the new run | No cold start | The vault restarts too, and waits for a missing sibling just as long. Publishing needs every center, so little is gained. |
| **Restart each replica under the new charter** | No part ever sees its membership change, and a restart is the best-tested path that we have | A pause, of up to the grace if a replica is missing |

With 12 real processes on a busy machine, admitting a fourth center took 0.43 s from the last approval until an old
replica was ready again, of which 0.25 s is a deliberate wait for the news to go out. That is one run, from its log. With
14 centers of 3 on the same machine, at a load of 70 on 32 cores, a changed setting had all 42 ready again after 2.4 s.

A separate "amend" record after the approvals would need someone to propose it, and a rule for when that one dies. So
there is one kind of record, and the last approval is the change. It carries the list of approvers, because a newcomer
replays slots whose members it never knew.

## The vault

Joint majorities were not needed here either. A write on two of three replicas is the same as a write on four of five,
of which the two newcomers then lost their disks, and the vault already survives that. What is new is the time in which
some replicas still count to two. So messages carry the center's size, and replicas of different sizes ignore each other.

The argument needs the newcomers to be a minority. From 1 to 3, two empty replicas would wait out the grace and then
found a new, empty center. Hence the limit on each amendment, and the rule that a center approves only while a majority
of it is healthy.

## What went wrong

**Too strict a rule.** At first a run whose charter was ahead of its log cast no vote. That is safe, and passed 1,500
seeds. Of 60,000 more, seed 101334 did not recover in time: the only replica that had written the amendment saved the
new charter and then lost its disk. It was running, but the other two had to wait out the grace for it. An acceptor never
counts a quorum, so its vote is the same under any charter, and only proposing needs the rule. With that change 180,000
seeds pass, that one among them, at the same limits.

**A storm that missed the main rule.** With the rule about proposing removed, 1,500 seeds still passed, since a wrong
quorum seldom decides a second record. The storm now checks the charter of every ballot, and 27 of 200 seeds catch it.

**A flag that did nothing.** `--no-q-limits`, bound to an optional boolean, left the setting as it was. The test of the
guide found it only because an amendment that changes nothing is refused.

**A test that could not see its rule.** `ColdRace.SilenceThatBeginsAfterTheBallotCallsForANewBallot` checks that late
silence starts a new ballot. It never delivers a promise after the silence, so the old ballot is never counted again, and
the test passes even if that ballot would excuse the silent replica. A second test now delivers that promise.

## The model check

Slot 1 is the amendment, and each ballot counts by the charter of its slot.

| Search | States | Result |
|---|---|---|
| 2 replicas become 3; an ordinary and a cold ballot, crashes and disk losses | 475,111 | Holds |
| 3 become 5; the same ballots, disk losses only | 3,635,741 | Holds |
| 1 center becomes 3; one ordinary and two cold ballots | 7,561,349 | Holds |
| 3 centers become 1; two ordinary ballots and a cold one | 9,718,970 | Holds |
| The last, with an old run proposing in slot 2, or an early one in slot 1 | | Two records in a slot |

The searches over three centers take 1 GB each, so the tests run them at smaller bounds. The vault's growth is covered by seeded faults
and a scripted race, not by Spin.
