# A refusal named nobody after restarts

Bug `refusal-names-nobody-after-restarts`, found by a model tester of the record against every promise.

**How it showed.** One center was down throughout, and the others restarted near the deadline or across it. The outcome
was `late`, with no missing area.

**Cause.** A replica that has known of a snapshot only briefly bears no witness, and with no witness nobody was accused.

**Fix.** Where no other center has a witness, a center is `unreachable` if no majority of it testifies and most of the
others cannot reach it. A replica that is no witness tells whom it reaches now, since its view from the moment of its
start says nothing.

**Not chosen.** Making a witness of every replica whose disk shows an old submission. One that returns after the
deadline has heard no announcement, and would accuse all the healthy centers.

**What remains.** After a blackout the stage is forgotten, so a `late` refusal may say `submissions` although all had
submitted.

**Cost.** After a blackout across the deadline, a center that comes back seconds later than a quorum is named.

**Tests.** `Deadline.NamesAnAbsentCenterThoughAllOthersHaveStartedSince`, and the test in `tests/round/test_refusals.py`.
