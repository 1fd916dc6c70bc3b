# An export with a zero impedance could not be solved

`export-with-zero-impedance-unsolvable`. A model tester of the clients and files found it.

**How it showed.** Other power flows divided by zero.

**Cause.** The export copied the model's circuits.

**Fix.** It writes the reactance that was solved with.

**Test.** `test_a_branch_of_zero_impedance_is_exported_as_it_was_solved`. My first version passed without the fix,
because the tests' own flows put a least impedance in too.
