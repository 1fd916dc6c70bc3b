# An acknowledgement passed to a new bus in the same row

`acknowledgement-passes-to-a-new-bus-in-the-same-row`, found by a model that tested the new book of alarms.

**How it showed.** A named model retired an acknowledged bus, and added another in its row. That one's low voltage came as acknowledged. Release 0.9.0 had raised it.

**Cause.** IDs now passed by `Counterparts`, which takes two names in one row for a renaming.

**Fix.** In a named model an ID passes to no other name, as in 0.9.0, so a true renaming raises its alarm anew. A MATPOWER bus keeps its ID under another label if its kV stays.

**Test.** `tests/api/test_ending_of_alarms.py`.
