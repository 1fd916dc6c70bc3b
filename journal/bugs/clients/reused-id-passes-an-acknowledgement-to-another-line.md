# A reused ID passed an acknowledgement to another line

`reused-id-passes-an-acknowledgement-to-another-line`, found by a model that tested the new book of alarms.

**How it showed.** A third model's new line got the ID of one that the second had retired. When the first model came back, the old line had the new one's acknowledgement.

**Cause.** A fresh ID avoided only those of the model just before.

**Fix.** Every new unnamed line's ID is salted with its model. So a line that is dropped, and added again in another model, has a new ID.

**Test.** `tests/api/test_ending_of_alarms.py`.
