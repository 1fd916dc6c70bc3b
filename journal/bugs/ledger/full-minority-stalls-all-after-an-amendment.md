# Replicas that could not store an amendment got every snapshot refused

Bug `full-minority-stalls-all-after-an-amendment`. A model tester of the core found it.

**How it showed.** With one full or hanging disk in each center, snapshots were published until an amendment was adopted. Then all were `late`.

**Cause.** A replica starts again under an amendment only once its disk has it. Until then it answered probes as a fit one, so it was chosen as combiner
and answerer, and dropped each request for its old settings. Callers turned to a sibling only after a fifth of the deadline, for each call.

**Fix.** From the adoption on, it answers every message of a round as a starting replica does: that it takes no part.

**Test.** `tests/ledger/test_amendments.py`.
