# Nobody judges an outsider's end of a tie

`nobody-judges-an-outsiders-end`. It is what the fix for branches that are rated only abroad left, and the model that
wrote that fix noted it.

**How it showed.** With `--area`, a tie to a non-member was judged only at the center's own end. An overload at its far
end alone was missed, even with equal ratings, since the line's charging makes the currents differ.

**Cause.** The model ends at the tie's midpoint, and left the far limits to the neighbour.

**Fix.** The model keeps those limits at the tie's `to` end, where they count only while it has no peer. The far current
is a fixed multiple of the current past one shunt at the midpoint (`far_ends.py`). The center adds that shunt to the
branch and takes it off the hidden bus, so the equations are the same, and only the measured flow changes.

**Weighed.** Solving the whole branch would put a constant power behind twice the impedance, which brings collapses that
the outsider's units prevent. Leaving the tie uncut under `--watch` would keep an amendment from pairing it.

**Cost.** Models with a rated tie that `--area` has cut need protocol 9, and `--watch` leaves the new parts out until
then. A violation's value and limit are both off by the multiple, which is 1.5% for x = 0.1 and b = 0.6, and their ratio
is right. Limits in MVA and MW have the midpoint's voltage and losses. The magnetising current of an outsider's RAW
transformer is left out, since it would make each of its steps a new model. `q_to_mvar` of such a tie is now the flow
past the far shunt.

**Test.** `tests/importer/test_far_ends.py`.
