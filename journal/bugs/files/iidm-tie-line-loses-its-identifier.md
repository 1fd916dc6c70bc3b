# An IIDM tie line was named by its halves

A model tester of the importer found `iidm-tie-line-loses-its-identifier`. A list that named the tie line's `id` was
refused. 0.7.0 was right.

## Cause

All formats now join halves in one place, which knew only the names of CGMES and UCTE-DEF.

## Fix

A point may bring the name, the label and the first half of the line that it lies in, and IIDM's do.

## Test

`test_an_iidm_tie_line_keeps_its_identifier`, in `tests/importer/test_borders_and_old_exports.py`.
