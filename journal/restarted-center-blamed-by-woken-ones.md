# A restarted center is blamed by centers that wake

`restarted-center-blamed-by-woken-ones`, found by a model tester of the core. It is open, and breaks the promise that a refusal names the absent and no other.

**How it showed.** Of three centers, two were paused past the deadline. The first had submitted, ran through the deadline, and restarted 2 s before they woke.
The ledger's refusal was `unreachable` and named it in 10 runs of 15, and in none of 15 without the restart. The refusal itself is right.

**Cause.** Not established. The restart leaves the center without a witness, and breaks its connections, so the others most likely fix their view before those are back.

**Not tried.** No fix was attempted.

**Test.** `tests/bugs/test_restarted_center_blamed_by_woken_ones.py`, expected to fail.
