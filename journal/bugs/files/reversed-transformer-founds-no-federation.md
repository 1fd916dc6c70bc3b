# A transformer that neighbours write from opposite ends founds no federation

`reversed-transformer-founds-no-federation`. It is what the fix of `tie-written-from-its-other-end-is-no-tie` left,
which a model tester of the part "connectors" found. `federate` refused, and said which file to change.

## Cause

The half at the first bus has the ratio, the shift and the taps, and the midpoint has the second bus's voltage. Existing
charters rest on that, in either order of the buses.

## What failed

Both halves were given one public name. The snapshot was published with 32.7 MW on a phase shifter for 66.2, since each
half applied the shift. No center can tell from its own file that the neighbour's is reversed. A cut that is the same in
both orders would move the ratio in half of the existing ties, and be wrong while only one neighbour is upgraded.

That was tried next: the importer turned each cut transformer so that its lower bus came first. Reversed files then
founded a federation, with 57.3 MW on a phase shifter. But where both files have the higher bus first and only one
importer turned it, the snapshot was published with 100 MW there, since both halves had the shift or neither did. A
single import cannot tell whether such a charter exists. Nor can the center turn the halves: if each file has the
neighbour's bus first, neither model has the ratio.

Two more were weighed for 0.9.0, and not built. Turning under a new public name is safe, but a center of an existing federation that imports once with `--own` would
lose the tie from its charter. Turning only where the charter asks for it needs no guess, but a tap changer that is turned round has an impedance that follows its
taps, which a tie may not have.

## Fix

The last of those was built after all. `federate` keeps one of the two names, and the importer of the other owner turns the branch when it
finds only that name in the charter. The tap changer is left out: the second half has none anyway, and a snapshot may state the impedance that follows
a new ratio. An owner that has not turned its branch lacks the tie, so the snapshot is refused and nothing wrong is published.
A single import has no charter, so that owner needs `--watch`. Three windings, and two of one circuit, are still refused by `federate`.

## Test

`test_a_transformer_may_be_written_from_either_end`, in `tests/importer/test_random_borders.py`.
