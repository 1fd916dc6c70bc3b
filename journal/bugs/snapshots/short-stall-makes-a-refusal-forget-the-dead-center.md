# A short stall made a refusal forget the dead center

Bug `short-stall-makes-a-refusal-forget-the-dead-center`, found by a model tester of the record of clients' requests.

**How it showed.** The other centers stalled for 0.7 s near the deadline. The refusal was `late` and named nobody.

**Cause.** A replica that has just woken is no witness, so all that it had seen before was dropped too.

**Fix.** It reports the centers that were away before its pause and still were at the deadline. Where nobody bears
witness, most centers' word on that names them.

**What failed.** Letting it stay a witness was dropped on paper. It may not have read the last announcements, and as a
witness it votes on those too.

**Test.** `Refusal.NamesADeadCenterThoughAllOthersStallNearTheDeadline`.
