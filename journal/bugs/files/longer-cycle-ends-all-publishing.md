# A longer cycle ended all publishing of exports that are numbered by time

A model tester, whose part was "clients and connectors", found `longer-cycle-ends-all-publishing`. After an amendment
from 30 s to 60 s the IDs halved, and every snapshot was superseded.

## Cause

The ID was the time divided by the present cycle.

## Fix

If the latest solution's ID lies beyond that quotient, the ID is the start of the cycle in seconds. Every center sees
such a solution, so all change over together and never change back, and those IDs rise under any later cycle. After a
cycle of under a second they are milliseconds.

Using seconds always would be simpler, but neighbours on 0.7.0, and programs that follow its manual, would then send
other IDs. The charter keeps no earlier cycles to go by.

## Cost

One call for the status with each such export.

## Test

`test_exports_are_published_after_the_cycle_is_lengthened`, in `tests/importer/test_running_feed.py`.
