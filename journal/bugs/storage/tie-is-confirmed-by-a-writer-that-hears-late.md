# A tie was confirmed by a writer whose store heard of the refusal late

`tie-is-confirmed-by-a-writer-that-hears-late`. A model found it in seed 5481 of
`ThreeReplicasBecomeFiveWithLongSilences`, among 5,300 fresh ones.

**How it showed.** A submission got a final conflict, and was later saved.

**Cause.** A paused writer held a majority's votes. On waking it excused the third replica, which is safe only if it
then knows of the refusal that stands before that excuse in the ledger. It asked its own record, which had yet to be
told.

**Fix.** It asks the ledger too. The simulator's ledger now knows of refusals, as the real one does.

**Test.** `tests/store/rival_test.cpp`.
