# A CGMES archive that also holds a manifest is refused

A model tester, whose part was "public reports", found `cgmes-with-a-manifest-is-refused`. A CGMES archive that also
holds a manifest is refused as cut off.

## Cause

Any XML without a header was taken to be cut off.

## Fix

An XML parser says what is cut off. Sound files without a network are passed over.

## Test

`test_files_without_a_network_change_nothing`, in `tests/importer/test_cgmes.py`.
