# The commands blamed the healthy centers

`replay-blames-the-healthy-centers`. A model tester of the clients and connectors found it.

**How it showed.** With the first center cut off, `replay` and `status FED ID` said to call all the others, though the ledger named the
first. `watch FED` stayed at that center and printed nothing.

**Cause.** A center's own refusal at the deadline was worded like the ledger's, and the commands took the first answer.

**Fix.** An `incomplete` that is also `overdue` is one center's own. The commands then ask the other replicas for up to 2 s, and failing
that say whose view it is, as the console does. After a heartbeat with no news, `watch` moves to a replica that reaches most centers.

**Cost.** While the ledger has no quorum, `status ID` and each refusal in `replay` take 2 s more. An idle `watch` reconnects every 5 s.

**Test.** `tests/cli/test_replay.py`.
