# The ledger recorded another reason than a center had told

Bug `ledger-records-another-reason-than-was-told`, found with a model tester's recorder, under starvation and in a storm of faults. It was
part of [`starved-replicas-refuse-and-blame`](starved-replicas-refuse-and-blame.md). What is left is `cut-during-the-decision-changes-a-reason`.

**How it showed.** A center without a quorum showed a refusal with one reason, and after the cut with another. A count in the simulator's
storms found that in 61 of 1,171 refusals that replicas made alone.

**Causes, and their fixes.**

- A center was cut off just before the deadline. The others' views, taken at the deadline, had it present, and they recorded `late` without
  its word. Now `late` needs a majority of every center in the last inquiry. Reports say who is away at that moment.
  A silent center that most others have lost is named, as `unreachable`.
- One side of a cut had taken a higher snapshot, and said `superseded`, while the other said `unreachable`. Now a center says `superseded`
  alone only below a published solution. Without such a solution, the ledger needs every center's word, or waits for the deadline.
- A proposal of `late` waited through a cut, during which its own proposer refused alone. Now that withdraws it.
- A report was silent about a mark that was still being written.

The same storms now have 17 in 1,111, with other histories for the same seeds.

**Cost.** If a center neither testifies nor
is found away, a `late` refusal waits up to 2.5 s. While a center is away, an overtaken snapshot ends at its deadline and names that center.
`TimeoutReport` has the new field `away_now`, which 0.7.0 ignores. Its replicas still propose as they did.

**What failed.** A combiner refuses for the data from announcements and outlines, which a center may have sent long before its cut. Testing the
measurement times only after the outlines had come changed nothing, since outlines are sent ahead. Asking every center for its outline again
cured that scene. But `test_a_refusal_shown_by_a_parted_replica_is_not_pending_at_its_siblings` needs just such a refusal, made while a center's
majority is away, and no scene as strict was found in time. So that part was undone. The storms' count above was taken with it.

**What is left.** A center can be cut off after its last answer, and before it learns the record. It has then heard just the same as if its
answer had been lost, in which case the others record `unreachable`. So no reason that it gives alone is right in both runs, and one more round of
messages only moves that moment. It could answer 503 instead, as a center that has sealed does. That would break the promise that a cut-off center
shows an overdue snapshot as `incomplete`, and was not built. The moment lasts as long as the ledger takes, which is long under starvation.
It is new for a snapshot that all had superseded, where the cut-off center used to guess right. Rarely, too, one replica hears of a snapshot only after a higher
solution, and says `superseded` where it had run out of time at the others.

**Tests.** The suite `LoneRefusal`. What is left shows in the two tests of a changed reason in `tests/round/test_open_bugs.py`.

**Since then,** what was left open here has been [settled](../../decisions/snapshots/a-centers-own-word-clears-it.md).
