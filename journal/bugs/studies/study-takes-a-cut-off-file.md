# A study took a file that was cut off

`study-takes-a-cut-off-file`, found by a model tester of the clients.

**How it showed.** The command and Python take an empty or cut file of changes, and report no new violations.

**Cause.** The replica ends the last line of typed changes, which disarmed the reader's check for files.

**Fix.** The clients say `changes_from_file` if the file has no last line end, and the usual reader judges it. A check in each client would have been
a second, coarser rule.

**Test.** `tests/study/test_study_inputs.py`, which fails with 0.7.0.
