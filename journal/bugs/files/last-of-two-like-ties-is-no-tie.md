# A tie was lost with its namesake

`last-of-two-like-ties-is-no-tie`. A model tester, whose part was the importer's fixes, found it.
When one of two ties with one circuit identifier left both exports, 35 MW was published for 201.

## Cause

The charter knew only `NAME rank 1` and `rank 2`, and a lone branch offered only NAME. For the same reason, nothing was
paired if only one founder's file had an idle twin.

## Fix

A lone branch also answers to `rank 1`. `federate` pairs a plain name with a ranked one, and the center then takes the
twin that is in service. Giving the plain name to the live twin at import was rejected: switching would swap the names.
Opening one of two twins of equal impedance can still register a model, since only the status tells them apart.

## Test

`test_a_tie_stays_one_when_its_namesake_goes` and `test_a_tie_is_paired_though_one_file_has_an_idle_namesake`,
in `tests/importer/test_side_effects_of_imports.py`.
