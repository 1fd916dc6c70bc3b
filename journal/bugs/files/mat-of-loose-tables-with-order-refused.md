# The `order` of a solved case was taken for the case

`mat-of-loose-tables-with-order-refused`. A model tester of the clients and connectors found it.

**How it showed.** A result of MATPOWER, saved with `save case.mat -struct results`, was refused: "mpc.branch is not a full table of real numbers".

**Cause.** Any structure with a field `bus` counted as the case, in the commands and in the Python client. A result's `order` has one.

**Fix.** A structure named `order` that has no `baseMVA` is no case. The first rule, that a case's `bus` is no structure, [was too wide](../clients/python-client-registers-the-other-case.md).

**Test.** `test_the_order_of_a_solved_case_is_not_taken_for_a_case`, whose two cases failed without the fix. The tester's script and its file from Octave are now read.
