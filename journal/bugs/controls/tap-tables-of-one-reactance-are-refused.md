# Overlapping tap tables of one reactance are refused

`tap-tables-of-one-reactance-are-refused`. It was found by a model tester of the borders. **It is still open.**

**How it shows.** Both tables had the steps 0 to 2, which differed in their charging. With a step -1 in one of them, the
snapshot was refused.

**Cause.** The common step is sought as the later of the two of least reactance. If all are equal, the first center's is
offered.

**Test.** `tests/solver/test_overlapping_tap_tables.py`, which is expected to fail.
