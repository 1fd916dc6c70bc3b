# The Python client failed at a structure with no fields

`python-client-fails-at-an-empty-struct`. A model tester of the fixes to the clients and connectors found it.

**How it showed.** `mpc.userdata = struct()` raised `AttributeError`.

**Cause.** SciPy gives it as a cell that holds `None`.

**Fix.** Such a cell counts as no text.

**Test.** `test_what_is_no_table_is_named_and_passed_over`, which failed without the fix. The tester's script now holds.
