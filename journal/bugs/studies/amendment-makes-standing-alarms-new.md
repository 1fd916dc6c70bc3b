# Alarms that were read during an amendment were all new

`amendment-makes-standing-alarms-new`, found by a model tester of the core.

**How it showed.** A read that was under way at an adoption had no `compared_with`, and called 55 standing violations new.

**Cause.** Any refusal to read the earlier solution was taken to mean that there is none.

**Fix.** The read is refused if the replica has stopped serving. Passing on every refusal was dropped: one solution that
is out of reach would then hide the present violations from alarms and alerts.

**Test.** `tests/api/test_alarms_during_an_amendment.py`.
