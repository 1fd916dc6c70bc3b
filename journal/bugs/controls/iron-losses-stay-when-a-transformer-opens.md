# Iron losses stayed when a transformer opened

`iron-losses-stay-when-a-transformer-opens`. Recorded by the project as K24, and shown by a model tester of the recorded
bugs.

**How it showed.** A pandapower export with `branch_g` drew 2 MW through lossless lines after its transformer had
opened. The losses were also missing from the transformer's flow, and a snapshot's `gs` overwrote them.

**Cause.** The reader added `branch_g`, `branch_g_asym` and `branch_b_asym` to the buses' shunts, since a circuit had
only its charging.

**Fix.** A circuit has the three values, and `shunt_pu` gives each end's shunt to the solver, to a tie's open end and to
`verify`. A center's model keeps them in the same fields, and for ties in three more columns. The two owners of a tie
must agree on them. A stored model has them as further columns that are left out while they are zero, so other models
keep their versions.

Refusing such files was the cheap cure, and would have refused most pandapower exports. The cost of this one is that
such a model gets a new version when it is next loaded.

**Test.** `tests/solver/test_accuracy.py`, as a branch, as a tie and open at one end,
against the losses by hand. `CaseFields.IronLossesBelongToTheirBranch` replaces a test that demanded the bus shunts.
