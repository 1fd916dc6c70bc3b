# An importer that was killed at a new model could not restart

A model tester, whose part was "leads", found `importer-killed-at-a-new-model-cannot-restart`. It called its own list
not the default one, and exited.

## Cause

The note of digests forgot the old files before they were replaced. Nothing was synced.

## Fix

The note vouches for the old and the new files until both are in place. Each is synced and then renamed.

## Test

`test_a_kill_between_the_centers_files_leaves_them_the_importers_own`, in `tests/importer/test_feed_goes_on.py`, stops
at each rename. It calls the new code, so the failure before the fix was seen only by the tester, with `strace`.
