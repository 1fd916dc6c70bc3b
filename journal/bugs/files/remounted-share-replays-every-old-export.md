# A folder that looked empty for a moment had all old exports submitted again

A model tester, whose part was "clients and connectors", found `remounted-share-replays-every-old-export`. The next
snapshot waited behind 2,880 files, and was late for everybody.

## Cause

A file that one listing lacked was forgotten, and the whole backlog was taken before the folder was listed again.

## Fix

Absent files are remembered. When known files appear in a folder that was empty, also at the start, the importer goes on
as after a restart, with the newest export. The folder is listed again after each export, and files with a known name
and size, as in a folder that was copied back, wait behind all others.

## Test

`test_old_exports_do_not_hold_up_a_new_one_after_the_folder_looked_empty`, in `tests/importer/test_running_feed.py`.
