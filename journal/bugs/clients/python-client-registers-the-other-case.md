# A case with an odd `bus` gave way to another in the same file

`python-client-registers-the-other-case`. A model tester of the fixes to the clients and connectors found it.

**How it showed.** A file held `mpc0`, and an edited `mpc` whose `bus` was a MATLAB `table`. The Python client registered `mpc0` with no remark. The commands did so, with a remark, if `bus` was a structure.

**Cause.** [The fix for a solved case's `order`](../files/mat-of-loose-tables-with-order-refused.md), which no release has, took every such structure for no case.

**Fix.** Only one that is named `order` and has no `baseMVA` is passed over.

**Test.** `test_a_case_with_an_odd_bus_table_does_not_give_way_to_another`, which failed without the fix. The tester's script now holds.
