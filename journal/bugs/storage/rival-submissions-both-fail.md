# Two rival submissions both failed

Bug `rival-submissions-both-fail` (K48), which the history checker first showed, and a model helper reproduced.

**How it showed.** Two contents for one ID came to two replicas while the third was down or starting. Each got one vote, the
snapshot was refused, and both clients got 410.

**Cause.** A vote could never change, since some writer might have counted it.

**Fix.** Only the writers that were given a vote can count it, and its voter knows them. It asks each to release the vote.
A writer does so unless it has counted a majority, and voids the vote in its open calls, as it does when a sibling starts.
The voter gives no vote meanwhile, and then changes sides. Silence releases nothing: the vote then stays for good. The
higher digest tries first, and the lower if that has not helped. `src/store/split_votes.hpp` has the rules.

Two earlier arguments had to survive, which is why there are two new verdicts:

| Argument | What keeps it |
|---|---|
| A content that every replica votes against is in conflict for good | A vote that may still change is `MAY_CHANGE`, not `NO`. |
| A content with a rival is confirmed only under an excuse, so [a tie is final](tied-rival-is-confirmed-afterwards.md) | `CHANGED_TO_YES` counts toward the majority, but its voter must be excused. |

**Designs dropped on paper.** To yield at once makes a new tie if the winner's writer dies. To yield only a vote that no
sibling has seen fails among five, and whenever a takeover comes first.

**Cost.** A split takes 0.2 to 0.5 s to end, or 2 s if a writer has died, and one slot of the ledger. A race that is not
split costs what it did. Rivals still tie if the snapshot ends first, or if the voters on both sides restart or lose a writer.

**Tests.** `Rivals.OneIsTaken*`, `RivalsAmongFive.*`, `Rivals.AVoteThatAnAbsentWriterMayCountNeverChanges` and
`tests/store/test_rival_submissions.py`. 24,000 fresh runs of the store's simulator, which always draws rivals, kept every
promise. Three tests of ties now build theirs in one of the ways that are left.
