# The Python client wrote out an unused full matrix

`python-client-spells-out-a-dense-matrix`. A model tester of the fixes to the clients and connectors found it.

**How it showed.** An `mpc.PTDF` became 254 MB of text, and the call was refused for its size.

**Cause.** [The earlier fix](python-client-spells-out-unused-matrices.md) covered only sparse matrices.

**Fix.** Any matrix of more than 1,000 columns goes as its kind alone.

**Test.** `test_what_is_no_table_is_named_and_passed_over`, which failed without the fix. The tester's script now holds.
