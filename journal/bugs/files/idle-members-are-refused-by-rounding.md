# Idle members are refused if their file is rounded the wrong way

`idle-members-are-refused-by-rounding`. It was found by a model tester of the borders. **It is still open.**

**How it shows.** Of six solved RAW files, three were refused. In two of the others, a harmless outage was a
`shortfall`.

**Cause.** A solved file leaves an imbalance of about 0.0001 MW. Idle units can only rise, so a surplus has nowhere to
go. It is what the fix of `idle-members-leave-no-slack` left.

**Test.** `tests/importer/test_edges_of_borders.py`, which is expected to fail.
