# Submissions waited behind a snapshot that was too much work

Bug `submissions-wait-behind-too-much-work`, left over from `abandoned-work-locks-out-submissions`, which a model tester of
load and stress found.

**How it showed.** A model with a shuffled column kept every thread busy, one for each combiner that stepped in. The next
submission had no answer until the deadline.

**Cause.** Reading a submission was as urgent as the base case, and no running computation gives way.

**Fix.** One more worker is kept for reading submissions and readying their models.

**Cost.** One thread. Readying a model that is itself too much work takes that worker too, if all others are busy. A new model
is still read at the urgency of a read, so loading one can wait for such a snapshot's deadline.

**Tests.** `ThreadedRuntime.IntakeWaitsForNoOtherWork`, and the test in `tests/round/test_overload.py`.
