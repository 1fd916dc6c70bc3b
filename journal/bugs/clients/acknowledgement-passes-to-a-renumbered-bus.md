# An acknowledgement passed to a renumbered bus

`acknowledgement-passes-to-a-renumbered-bus`, found by a model that tested 0.9.0.

**How it showed.** Two named buses of a MATPOWER model swapped numbers. One's new violation came with the other's acknowledgement.

**Cause.** Their IDs came from their numbers alone.

**Fix.** That of [the parallel line](acknowledgement-passes-to-a-parallel-line.md).

**Test.** `tests/api/test_ending_of_alarms.py`.
