# A replica that had missed a retirement let the old key in

A model tester of the operator's tools found `retired-key-let-in-by-a-returning-replica`. A replica was down during `retire`, and returned
while the sibling that knew was paused. It kept the holder of the old key as a sibling, though six peers knew better.

**Cause.** A replica told its peers only the certificates of its own center.

**Fix.** It also tells a peer those of the peer's center, and its siblings all that it knows, both as they connect and as it
learns more. They go 16 at a time, each lot after the answer to the last, since those of 100 centers would nearly fill a frame.

**Rejected.** Telling everyone everything. At 100 centers that is about 200 kB for each of 300 peers, at every start.

**Cost.** At a connection, two more certificates to a peer, and all of them to a sibling. A replica that reaches the old key
before anyone who knows still takes it for that moment.

**Test.** `tests/node/test_keys_and_tokens.py`.

That moment was [closed later](retired-key-taken-until-the-news-arrives.md).
