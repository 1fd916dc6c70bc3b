# A refusal that one replica had shown was pending at its siblings

Bug `refusal-is-pending-at-a-sibling`, found by a model tester of the core.

**How it showed.** Two replicas of a center lost their links. The third showed the ledger's refusal, and they went on
saying `pending`.

**Cause.** Only solutions were told to a majority before they were shown.

**Fix.** A replica shows a refusal from the ledger once a majority of its center knows of the decision. Before it says
`pending`, it asks a majority whether any does.

**What failed.** Raising the read position was dropped on paper, [as before](lone-refusal-is-pending-again.md). It would
also need a write, which a full disk refuses.

**Cost.** A round trip among siblings for the first read of a refusal, and one more for each `pending`. A parted replica
answers 503 for a refusal that is newer than all it has shown.

Events and `status` were left out at first. They now wait for the same majority, and `status` leaves out a pending
snapshot that a sibling knows to be decided.

**Test.** `tests/round/test_parted_refusals.py`.
