# An export with iron losses solved to other voltages

`export-with-iron-losses-solves-elsewhere`. A model tester of the clients found it.

**How it showed.** With pandapower's `branch_g` in the model, the exported case was out by 1 MW at each transformer in any other program.

**Cause.** [Iron losses had moved](../controls/iron-losses-stay-when-a-transformer-opens.md) from the buses into their branch. The export wrote them as `mpc.branch_g`,
which only Tieline reads.

**Fix.** `solved_case` adds those of closed branches to GS and BS, the from end's behind its tap.

**Cost.** In the exported case a branch's flow lacks its iron losses.

**Test.** `test_an_exported_case_needs_no_reader_of_iron_losses`.
