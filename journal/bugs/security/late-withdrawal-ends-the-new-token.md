# A late withdrawal ended the name's new token

`late-withdrawal-ends-the-new-token`. A model tester of the record of clients' requests found it.

**How it showed.** A withdrawal timed out at a paused replica and was repeated elsewhere. A new token of that name was
confirmed, and ended when the replica woke.

**Cause.** The call did not say which token it meant.

**Fix.** Each token has an `id`, and clients send it as `only`. A withdrawal without one, and any addition, must be
timely as [a forecast](../clients/late-forecast-replaces-a-newer-one.md) must.

**Tried or weighed.** `added_at` could not name the token, since two tries of one addition can give it two times.

**Cost.** One more call for each withdrawal.

**What remains.** [Programs that send no `only`](../clients/held-back-call-without-a-rank-acts-late.md).

**Test.** `tests/api/test_write_gate.py`.
