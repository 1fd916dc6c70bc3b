# A cut-off replica took a withdrawn token

`cut-off-replica-takes-a-withdrawn-token`. The manual of 0.7.0 admitted it, and a model listed it among the weakened
promises.

**How it showed.** A majority refused a token, and the replica that they could not reach went on serving its holder.

**Cause.** A replica trusted its own list for ever once it had caught up.

**Fix.** It takes a named token only within a second of asking a majority for their lists. Otherwise the call waits for
a new comparison, and gets 503 if that fails. A token that it thereby learns of works in that same call.

**Weighed.** A lease that is renewed in the background would refuse sound calls after every short stall.

**Cost.** A round trip between siblings, at most once a second. Without a majority, only the tokens in `keys/` work,
also for metrics and stale reads.

**Test.** `tests/api/test_delayed_and_lost_calls.py` and `tests/store/token_fault_test.cpp`.
