# A DataFrame changed the wrong load

`dataframe-changes-the-wrong-load`, found by a model tester of the clients.

**How it showed.** A DataFrame read from a file that names load 7.10 changes load 7.1, with no word.

**Cause.** A float with a fraction was passed on as a name.

**Fix.** It is refused, with the `dtype` to use. A name such as `7.0` still cannot be told from the number 7.

**Test.** `tests/study/test_study_inputs.py`, which fails with 0.7.0.
