# A far end's shunt registers a model at each step of a tap

`far-shunt-registers-a-model-at-each-tap-step`. It was found by a model tester of the borders. **It is still open.**

**How it shows.** Four exports with four positions gave four models. Before the fix of `nobody-judges-an-outsiders-end`
they gave one.

**Cause.** `far_g_pu` and `far_b_pu` are worked out from a circuit that follows the ratio. No snapshot can state them.

**Test.** `tests/importer/test_edges_of_borders.py`, which is expected to fail.
