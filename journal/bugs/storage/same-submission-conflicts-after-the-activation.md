# A submission that 0.8.0 had confirmed got 409 when it came again

`same-submission-conflicts-after-the-activation`. A model that tested 0.9.0 found it.

**How it showed.** For a unit without a reactive range, the same bytes were "already submitted with other readings".

**Cause.** Since 0.9.0 such a unit's limits follow its output, which adds readings to the stored form.

**Fix.** After a conflict, the intake tries each form in which a release has stored that file. Decoding the stored readings was
the other way, but they expire, and the promise to a repeat does not. A true conflict costs one more round among the siblings.

**Test.** `test_a_confirmed_submission_is_the_same_under_later_rules`, on data that 0.8.0 wrote.
