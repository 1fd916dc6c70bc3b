# The importer ended if its center was down at the start

A model tester, whose part was "connectors", found `importer-ends-if-its-center-is-down-at-the-start`. It exited after
30 s, as after a power cut.

## Cause

The first registration and the first listing stood outside the loop that retries. The command line also demanded that
the folder exist.

## Fix

Both are retried. A missing folder is an error only at a center where the importer has never run, so a mistyped name
still shows at once.

## Test

`test_the_importer_waits_for_a_center_and_a_share_that_start_after_it`, in `tests/importer/test_feed_goes_on.py`.
