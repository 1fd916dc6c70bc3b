# A breaker of RAW 36 loses its rating set

A model tester, whose part was "clients and connectors", found `raw-36-breaker-loses-its-rating`. A breaker whose rating
set has 100 MVA carried 150 MW with no violation.

## Cause

Zeros were written in the place of the set's name.

## Fix

A device gets the ratings of its set. The headings that PSS/E 36.1 writes have a description after the name, which the
tester's record lacked. Both are read. No real file with a set was at hand.

## Test

`test_a_switching_device_has_its_rating_set`, in `tests/importer/test_stated_controls.py`.
