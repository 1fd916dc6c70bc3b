# Pivoting asks a start that never began

**Who found it.** A model that tested other changes saw two segmentation faults of a worker thread in the kernel's log. They were of another tester's replicas, at `c84d7331`, and that tester had noticed neither. No release had this.

**How it showed.** Only there. The address was in `CheckedPoint::any`, called on no point.

**Cause, by reading.** `59652cd8` lets pivoting begin early, and asks `has_usual_plain_start` whether that search can count. Its other callers first check that the model's start has begun, and this one did not.
That start is missing if it fails or is cancelled, and so is the flat one. Every other call of `any` was read too, and I found no other that could lack its point.

**Fix.** The function allows for a missing start.

**Test.** None, so the cause is not proved. The tester's fuzzers ran again for about 500 networks, half of them on the very same program, and its scripts too, with no crash. That fits a cancellation, such as a replica that stops in the middle of a base case.
