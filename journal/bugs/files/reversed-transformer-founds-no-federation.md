# A transformer that neighbours write from opposite ends founds no federation

`reversed-transformer-founds-no-federation`. It is what the fix of `tie-written-from-its-other-end-is-no-tie` left,
which a model tester of the part "connectors" found. **It is still open.** `federate` refuses, and says which file to
change.

## Cause

The half at the first bus has the ratio, the shift and the taps, and the midpoint has the second bus's voltage. Existing
charters rest on that, in either order of the buses.

## What failed

Both halves were given one public name. The snapshot was published with 32.7 MW on a phase shifter for 66.2, since each
half applied the shift. No center can tell from its own file that the neighbour's is reversed. A cut that is the same in
both orders would move the ratio in half of the existing ties, and be wrong while only one neighbour is upgraded.

## Test

`test_a_transformer_may_be_written_from_either_end`, in `tests/importer/test_random_borders.py`. It is expected to fail.
