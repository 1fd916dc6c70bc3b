# A senseless file was taken after the refusal

A model tester of the core found `senseless-file-is-taken-after-the-refusal`.

**How it showed.** A late file with QMIN above QMAX got 200 and took the ID, so the corrected file got 409. A study of
that snapshot then failed, and named no unit.

**Cause.** A file that today's settings refuse may repeat one that earlier settings took. For a decided ID, any such
file passed as a repeat, since nothing read its limits. Studies do. Loops whose impedances cancel passed in the same way.

**Fix.** It passes only where the store can take nothing new: the ID is published, or has a confirmed submission. Else
the replicas are asked for that very blob, as before the deadline. One that has expired counts as found.

**Test.** `tests/api/test_late_submissions.py`.
