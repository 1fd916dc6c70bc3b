# A study credited its changes with what an amendment did

`study-after-an-amendment-clears-violations`, found by a model tester of the operator's tools.

**How it showed.** After an amendment had lifted the reactive limits, a study with no change cleared 23 violations of an earlier solution.

**Cause.** A study is solved by today's physics, and was compared with a solution under the earlier ones.

**Fix.** The differences say `same_settings`, the clients print it, and nothing is `cleared` then. Solving by the old settings would need every center
to know them. A violation that only the study has stays `new`. That is no bug: it is true under the present settings, and the solution lacked it.

**Test.** `tests/study/test_studies_after_an_amendment.py`, which fails with 0.7.0.
