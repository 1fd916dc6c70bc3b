# An estimate did not recall a settled stage's survey

`advisory-forgets-a-settled-survey`, found by a model tester of advisory studies.

**How it showed.** A scheme started 10 MW beside a unit of 1,500 MW. An advisory study of the published snapshot left
that stage `undetermined`. It was `estimated` before such rounds held a survey.

**Cause.** `note_largest_units` in `src/solver/islands/outage_driver.cpp` stores the bounds under the
stage's key, and `own` recalls them by the outage's.

**Fix.** The last solution files a settled stage's bounds under its outage, and each round recalls those.

**What failed.** Recalling by the round's own key found nothing, since that key differs from one solve to the next.

**Test.** `tests/study/test_estimates_after_schemes.py`, the tester's own case, which failed without the fix.
