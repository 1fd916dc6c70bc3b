# An acknowledgement passed to a parallel line

`acknowledgement-passes-to-a-parallel-line`, found by a model that tested 0.9.0.

**How it showed.** A new model retired an acknowledged line. The line beside it, newly at 111%, got its ID, note and acknowledgement.

**Cause.** An unnamed branch's ID came from its ends and its order, while `/alarms` used `Counterparts`.

**Fix.** When the book first meets a model, its elements inherit their IDs by `Counterparts`, and the differences from the hashed IDs are saved in a note. Doing that at registration would have chained models that never came into use.

**Test.** `tests/api/test_ending_of_alarms.py`.
