# Of two ZIPs whose files have the same names, only the last is read

A model tester, whose part was "public reports", found `archives-with-like-file-names-lose-a-country`. Of two ZIPs whose
files have the same names only the last is read, so a country silently vanishes.

## Cause

Members were keyed by their names within their own archives.

## Fix

Each has its whole path, and repeated content is read once.

## Test

`test_two_archives_may_name_their_files_alike`, in `tests/importer/test_borders.py`.
