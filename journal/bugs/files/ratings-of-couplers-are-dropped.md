# The limit of a busbar coupler is dropped without a word

A model tester, whose part was "connectors", found `ratings-of-couplers-are-dropped`. The current limit of a UCTE busbar
coupler is silently dropped, so its overload is missed.

## Cause

The model has no limits on switches, and nothing looked at them.

## Fix

Only the silence is cured: rated UCTE couplers, RAW substation switches and pandapower switches are listed, and their
overloads are still not judged. Making each a branch was considered and not tried. It would change the kind under which
lists name them, and add many branches without impedance. They have [since come to be judged](overload-of-a-coupler-is-not-judged.md).

## Test

`test_the_limit_of_a_coupler_is_kept`, in `tests/importer/test_ucte_columns.py`.
