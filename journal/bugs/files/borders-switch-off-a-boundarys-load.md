# A border switched off the load at a bay

`borders-switch-off-a-boundarys-load`. A model that tested 0.9.0 found it.

**How it showed.** SmallGrid in four areas lost the 210 MW at its boundary points without a word, and 56 of 318 overloads with them.

**Cause.** The search for cut-off bays followed switches and branches, but no tie.

**Fix.** A closed tie counts as reaching out, whoever made the cut. Solutions of 0.9.0 are rebuilt by the old rule, so applying readings now
takes the rules.

**Left.** If the neighbour opens its half, such a bay is dark, or an island of its unit, where one center would call it switched off. That
errs towards an alarm. Curing it needs a flag in the outline.

**Test.** `tests/solver/test_bays_at_borders.py`, and `Bays` in `named_model_test.cpp`.
