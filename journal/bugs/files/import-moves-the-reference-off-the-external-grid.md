# The importer moves the reference away from an external grid that starts at 0 MW

A model tester, whose part was "public reports", found `import-moves-the-reference-off-the-external-grid`. The importer
silently moves the file's stated reference away from an external grid that starts at 0 MW.

## Cause

A stated reference was dropped unless it produced, so that it would share no slack.

## Fix

It holds if its unit is on, in every format.

## Test

`test_the_stated_reference_holds_at_no_output`, in `tests/importer/test_cgmes.py`.
