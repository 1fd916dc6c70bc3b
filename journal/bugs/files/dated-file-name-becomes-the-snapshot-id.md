# An export named by its date became snapshot 2027

A model tester, whose part was "leads", found `dated-file-name-becomes-the-snapshot-id`. Every later export of the year
was refused as a conflict.

## Cause

All after the first dot counted as a suffix.

## Fix

A name is a number only if no further digits follow, other than in `bz2` or `raw33`. Letting any suffix that begins with
a letter pass would have taken `20270109.T0630.zip`.

## Test

`test_a_dated_name_is_no_id_and_a_fast_clock_only_delays`, in `tests/importer/test_feed_goes_on.py`.
