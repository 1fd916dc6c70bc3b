# An alarm returned when a coupler closed

`alarm-returns-when-a-coupler-closes`, found by a model that tested 0.9.0.

**How it showed.** A busbar would fall from 0.927 to 0.902 pu after an outage once its coupler closed, and its alarm was `returned`.

**Cause.** A joined bus's violation is listed under its first busbar, and the book allowed for that only in the base case.

**Fix.** `Constraints::find` gives each node its bus's row, or its own piece's where the solver keeps the switch.

**Test.** `tests/api/test_ending_of_alarms.py`, for both.
