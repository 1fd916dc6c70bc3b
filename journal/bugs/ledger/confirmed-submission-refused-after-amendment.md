# An amendment made a confirmed submission invalid

`confirmed-submission-refused-after-amendment`. A model tester of the operator's tools found it.

**How it showed.** `--q-limits` was adopted over a model with QMIN above QMAX. Every submission of that center then got
400, confirmed ones too.

**Cause.** Nothing held the models to the new physics.

**Fix.** A center refuses to approve settings that its newest model cannot meet, in a dry run too.

**Left.** A repeat still got 400 if the senseless value was in an older model, or in that snapshot itself.
That has [its own fix](repeat-refused-under-new-settings.md).

**Test.** `tests/ledger/test_amendments.py`.
