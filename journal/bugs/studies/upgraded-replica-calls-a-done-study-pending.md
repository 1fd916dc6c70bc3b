# An upgraded replica called a done study pending

Bug `upgraded-replica-calls-a-done-study-pending`, found by a model tester of the core.

**How it showed.** Its siblings ran 0.7.0, and its first answer about each of their finished studies was `pending`.

**Cause.** Their outcome is only a proposal here. The read found no end written yet, and took that for certain.

**Fix.** A read waits for the end once an old sibling has told an outcome.

**No cure** exists for its list, which lacks those studies (`upgraded-replica-lists-no-older-study`). Release 0.7.0 keeps them in
memory, and answers a sibling only about an ID that it names. A 503 would take away the newer studies too.

**Tests.** `OneEnd.ThatAnOldSiblingHasToldIsNotPendingHere`, and `tests/cluster/test_studies_done_before_an_upgrade.py`.
