# Overlapping tap tables of one reactance are refused

`tap-tables-of-one-reactance-are-refused`. It was found by a model tester of the borders.

**How it shows.** Both tables had the steps 0 to 2, which differed in their charging. With a step -1 in one of them, the
snapshot was refused.

**Cause.** The common step is sought as the later of the two of least reactance. If all are equal, the first center's is
offered.

**Fix.** Steps are ordered by the first of their values that differs, starting with the reactance. Values within the
tolerance of a tie count as equal there, or else the two owners' roundings of one reactance would decide before the
charging. No message changes, and nothing more is asked or told.

**Limit.** The later first step is common to two overlapping tables only if that order runs one way along the positions.

**Test.** `tests/solver/test_overlapping_tap_tables.py`, with the further step in either owner's table.
