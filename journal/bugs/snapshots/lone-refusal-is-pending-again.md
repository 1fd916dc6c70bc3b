# A snapshot that was refused alone is pending again

`lone-refusal-is-pending-again`, in two ways. A model tester of the core saw the first, and a model helper showed the second, which [an earlier fix](incomplete-is-pending-again-after-a-restart.md) left. It is cured.
Such a snapshot is never published, so only the state that is shown goes back.

**At a sibling.** One replica of a cut-off center showed `incomplete`, and was killed. Its siblings said `pending` for 0.7 s. The kill is not needed, if a sibling heard of the snapshot later:
a round reads the mark only as it opens, and otherwise waits for its own refusal.

**After a crash.** With 50 ms for each write, the whole center was killed as soon as one replica showed `incomplete`. After the start it was `pending`.
`Majority::write_mark` reports the refusal before the news of its confirmation is written, and a start reads only that news. A power cut was not staged.

**No bug.** A replica that restarts during the cut answers 503 for the snapshot until the cut ends. It has not caught up, and claims nothing. The protocol's page said too much, and was corrected.

**Options.** Reading the local mark for every answer, and not saying `pending` beside a local vote, cures both. But a writer excuses a sibling that is away,
and that one has no vote to read: `DeskTest.NorDoesOneThatWasExcusedFromTheRefusal` stages it. Waiting for the news of the confirmation has the same gap.

**Fix.** A refusal is on a majority before it is shown, so a replica asks a majority before it says `pending` or 404. If one of them has a vote, the reader completes the write,
as in any quorum register. Merely answering 503 would do so for ever if the writer is gone and nobody announces the snapshot again. The cost is one more round trip among
siblings, with no sync, for each `pending` and for a status that lists one. Answers with an outcome pay nothing.

**Not covered.** A refusal that the ledger has decided reaches the replicas one by one, so a sibling that lags can say `pending` until it has the record. The read position
could cover it, but a center whose only holder of that record then dies during a cut would lose `latest` too.

**Tests.** `tests/round/test_refusals.py`, and three of `DeskTest` that failed without the fix. The one of the crash first passed without it: the other
centers had heard of the snapshot, and their refusal hid the center's own. The history checker's rule `pending` has it too.
