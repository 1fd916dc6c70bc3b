# Python's history rounded large IDs

`python-history-rounds-large-ids`, found by a model tester of studies and alarms.

**How it showed.** Python's history turns compared_with into floats, so very large IDs name solutions that do not exist.

**Cause.** One null made the column floats.

**Fix.** It is built as nullable integers.

**Test.** `tests/api/test_past_solutions.py`, which fails with 0.7.0.
