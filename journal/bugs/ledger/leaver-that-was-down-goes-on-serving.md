# A center that was down when it left went on serving

Bug `leaver-that-was-down-goes-on-serving`, the rest of [a bug](leaver-goes-on-serving.md) that a model tester of the operator's
tools found.

**How it showed.** Two centers let a third go while it was down. When it started again it gave its last solution as
`latest`, for good.

**Cause.** The new charter lacks its authority, so its handshakes failed, and nobody dialled it. To itself it looked cut
off, and a center that is cut off must serve: nothing is published without it.

**Fix.** A certificate that claims a former center now passes TLS, and gets one answer: its center has left. The caller has
authenticated the member, and the member need not authenticate the caller, since it admits nobody that way. Only the
lower of two replicas used to dial, so one without a quorum now knocks at the lower ones too. A replica that has been told stops serving,
and keeps a mark in its data folder. A quorum of connections removes the mark, so one stray disk's word stops nobody.
After a start, `latest` waits until every other center's replicas have been tried.

TLS's own alert for an unknown authority would have needed no new message. But a peer that is behind a change of
authorities sends the same.

**Cost.** A replica that starts without a quorum gives 503 for `latest` for about 0.5 s if the others are down, and up to 3 s
if they are out of reach. Without a quorum it makes one more handshake a second with each lower replica that runs. A stranger
who claims a former center's name has one frame parsed, and learns that this center has left.

**No cure** exists for the rest, which is open as `unreached-leaver-serves-its-last-solution`. Take two runs in which a center
stops, starts again and reaches nobody. In one the others let it go meanwhile, and in the other they are only down. It has the
same disks and gets the same messages in both, so it answers alike. In the second run P4 says that the previous solution stays
readable, and it is indeed the latest. A lease would tell the runs apart, but every center that is cut off for longer would lose
`latest` just when its operators need it. To ask for the leaver's own approval would let a dead center stop all others for good.

**Test.** `tests/ledger/test_amendments.py`, which also restarts it with all members down.
