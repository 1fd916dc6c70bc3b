# A repeat was refused under new settings

`repeat-refused-under-new-settings`. It was left over from [a bug](confirmed-submission-refused-after-amendment.md) that a
model tester of the operator's tools found.

**How it showed.** After `--q-limits` was adopted, repeating a confirmed submission with QMIN above QMAX got 400.

**Cause.** The intake judged the readings by today's settings before it asked what was stored.

**Fix.** Readings that fail only by the limits still go to the vault if the center holds that very submission, or if the
ID is decided, so that nothing will solve them. The vault then answers 200 or 409 as ever. Otherwise they get 400, once
a majority has answered.

**Cost.** A faulty file is read twice, and its refusal waits up to 2 s for a silent sibling. Senseless limits for an ID
that is already decided get the answer of sound ones.

**Test.** `tests/ledger/test_amendments.py`, for a decided, a pending and a new ID.
