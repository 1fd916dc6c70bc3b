# A snapshot that was refused alone is pending again

`lone-refusal-is-pending-again`, in two ways. A model tester of the core saw the first, and a model helper showed the second, which [an earlier fix](incomplete-is-pending-again-after-a-restart.md) left. It is open.
Such a snapshot is never published, so only the state that is shown goes back.

**At a sibling.** One replica of a cut-off center showed `incomplete`, and was killed. Its siblings said `pending` for 0.7 s. The kill is not needed, if a sibling heard of the snapshot later:
a round reads the mark only as it opens, and otherwise waits for its own refusal.

**After a crash.** With 50 ms for each write, the whole center was killed as soon as one replica showed `incomplete`. After the start it was `pending`.
`Majority::write_mark` reports the refusal before the news of its confirmation is written, and a start reads only that news. A power cut was not staged.

**No bug.** A replica that restarts during the cut answers 503 for the snapshot until the cut ends. It has not caught up, and claims nothing. The protocol's page said too much, and was corrected.

**Not tried.** No fix was attempted. A round could read the mark for every answer, and the refusal could wait for its news, as a submission does.

**Test.** `tests/bugs/test_lone_refusal_is_pending_again.py`, expected to fail.
