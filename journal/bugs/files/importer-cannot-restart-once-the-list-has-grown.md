# The importer could not restart once its list named later equipment

A model tester, whose part was "connectors", found `importer-cannot-restart-once-the-list-has-grown`. It exited with 2,
and nothing more was submitted.

## Cause

Each start registered the founding file with today's list. That also made an old model the newest.

## Fix

The founding file only primes the reader. It is registered only if no export is there and none was ever saved. An export
with the same equipment still uses its model, so a restart adds none.

## Test

`test_a_restart_takes_a_list_that_names_later_equipment`, in `tests/importer/test_feed_goes_on.py`.
