# A far end's shunt registers a model at each step of a tap

`far-shunt-registers-a-model-at-each-tap-step`. It was found by a model tester of the borders.

**How it showed.** Four exports with four positions gave four models. Before the fix of `nobody-judges-an-outsiders-end`
they gave one.

**Cause.** `far_g_pu` and `far_b_pu` are worked out from a circuit that follows the ratio. No snapshot can state them.

**Fix.** `changed_equipment` excuses them where it excuses the circuit: on a branch whose ratio has moved.

**Cost.** The far shunt stays that of the registered position. It moves no voltage, but the flow at an outsider's end is
off by up to a fifth of the magnetising current for eight steps of 1.25% (0.026 MVAr of 198 in the test).
Leaving the shunt out, as for RAW, would lose more.

**Test.** `tests/importer/test_edges_of_borders.py`, which also compares the result with that on a fresh model.
