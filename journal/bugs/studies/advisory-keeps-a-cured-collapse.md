# An advisory study kept a cured collapse

`advisory-keeps-a-cured-collapse`, found by a model tester of the views.

**How it showed.** An outage collapsed while one of the asker's units was off. With the unit back it was solvable, but
the estimate said `collapse`.

**Cause.** A collapse in the last solution skipped the check for invented ones, whatever had changed since.

**Fix.** It skips that only if no own reading has changed by a fifth of what the margin lacked, and the other centers'
inputs or the tie flows are the same.

**Cost and limits.** After a larger change, a standing collapse that moves the stand-in far is `undetermined`. The fifth
is a judgment.

**Test.** `tests/study/test_estimates_of_random_networks.py`.
