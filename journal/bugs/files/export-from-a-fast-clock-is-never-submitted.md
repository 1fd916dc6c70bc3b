# An export from a fast clock was never submitted

A model tester, whose part was "connectors", found `export-from-a-fast-clock-is-never-submitted`. A file server that was
3 s ahead had every export refused.

## Cause

The file's time was sent as it was, and the center's refusal was taken as final.

## Fix

A file's time is capped at the moment when it was first seen, also for its order among the others. An export that the
center calls early by less than a cycle waits and is tried again. That covers a fast scenario time, and the importer's
own clock.

## Test

`test_a_file_from_a_fast_clock_is_submitted_and_hides_no_later_one` and
`test_a_dated_name_is_no_id_and_a_fast_clock_only_delays`, in `tests/importer/test_feed_goes_on.py`.
