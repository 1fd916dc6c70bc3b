# A turned line lost its acknowledgement

`turned-line-loses-its-acknowledgement`, found by a model that tested the new book of alarms.

**How it showed.** A new model wrote a line from its other end, and it got another ID and a new alarm. Release 0.9.0 had kept them.

**Cause.** IDs now passed by `Counterparts` alone, whose ends are ordered.

**Fix.** A line that it leaves over is paired with one between the same buses, if each is alone there or both have one number and size.

**Test.** `tests/api/test_ending_of_alarms.py`.
