# Load is moved from a bus that has none

`con-moves-load-that-is-not-there`. It was found by a model tester of the borders' fixes.

**How it showed.** `MOVE 70 MW` from a bus of 0 MW added 70 MW at the other. From a bus of 1 MW it added 1 MW.

**Cause.** `power_changes` in `con_actions.py` caps the amount only if the source draws more than 0.

**Fix.** That of [the statement that shed too much](con-amount-follows-the-imported-load.md).

**Test.** `tests/importer/test_files_that_end_at_the_border.py`.
