# Full disk hides a flawed submission

The history checker found it in one run of three: a submission for an unknown model got 507 at a full disk, in place of
its 400. The cure of `crash-leaves-a-change-out-of-the-audit-log` had caused it.

**Cause.** A call whose audit entry found no room was refused before its input was read.

**Fix.** A snapshot or model then goes on, and the store refuses it if it is sound. Cost: if room is made in between and
the replica then dies, that one call has no entry.

**Test.** `tests/history/test_mishaps.py`, which meets it only now and then.
