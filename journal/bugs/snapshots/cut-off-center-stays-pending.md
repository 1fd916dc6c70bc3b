# A cut-off center showed an overdue snapshot as pending

Bug `cut-off-center-stays-pending` (K47), which the journal had on record and a model helper reproduced.

**How it showed.** A center lost a replica as it was cut off, or had sealed already. Its snapshot stayed `pending` until the cut ended.

**Cause.** It could not refuse alone, and had no other answer.

**Fix.** From 2 s after the deadline, such a replica answers 503 and says that it cannot know. `wait` is still held.

**Not fixed**, and open as `cut-off-center-cannot-refuse`: it does not say `incomplete`. Having sealed it cannot, since the
others may have published. In the other case the mark is on two disks, and nobody can record that the third lacks it. If one
of them is then lost and the third starts with a slow clock, those two could seal after all. So `incomplete` would be a guess.

A second attempt looked at forbidding that seal: a start that goes without a sibling would seal no snapshot from before it. But that
start cannot tell this case from a plain power cut, so it would refuse snapshots that are published today. And if the submission
too was only on those two disks, nobody knows the ID, and its client may send it again. No rule is left but to wait.

A third looked at making a seal wait for every replica that is not excused, as a submission does. The pair that starts without the
mark reaches the ledger, and so excuses the one that has it. Nothing is gained.

**No protocol can do it,** if `incomplete` is final and P6 holds. The replicas are A, B and C, and the center is cut off.

- *It has sealed.* In one run its seal arrived just before the cut, and the others publish. In another the seal was lost, and they
  refuse. The center has the same bytes in both. To add a round only moves the doubt to that round's last message. To let the center's silence
  veto a solution would make `published` wait for ever instead.
- *It has lost C as well.* Say A and B answer `incomplete`. Then B falls silent, A's disk goes back, C returns and the cut ends. That is one lost disk, which P6
  allows. A, C and all other centers now hold the same bytes as in a run where A restarted and B died before the deadline. There they should publish, as they do today. Only
  clocks tell the two runs apart, and a paused machine's clock may have stood still.

So the second case can be bought, by refusing every snapshot that is under way when a center recovers without a replica. That gives up assessments to
replace a 503, which says that the outcome cannot be known, with a word that changes nothing for the operator.

**Nor can A and B confirm a submission** in the second case. Say they did. Then B falls silent, A's disk goes back, C returns and the cut ends. The ledger
never heard that C was excused, so A and C hold the same bytes as after a plain power cut that B did not survive. If they serve, a confirmed
write is forgotten, and another can be confirmed under its ID. If they wait, then so does every center after such a power cut, and with it the whole federation, until
B is repaired. Today's choice costs far less: while a center is cut off, no snapshot can be published anyway.

**Tests.** `Refusal.CenterThatSealedStaysPendingWhileCutOff`, and for what is open `tests/round/test_refusals.py`.
