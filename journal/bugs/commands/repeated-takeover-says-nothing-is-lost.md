# A repeated takeover denied the loss of the first

Bug `repeated-takeover-says-nothing-is-lost`. A model that tested 0.9.0 found it.

**How it showed.** `takeover --accept-loss` was interrupted and run again. It said that nothing was lost, and a confirmed token got 401.

**Cause.** The record ends the excuses, from which the losses were worked out anew.

**Fix.** The record says whether a loss was accepted, and a takeover that is done is told from that. One of 0.9.0 does not say, and so
never reads as whole.

**Cost.** The other centers learn that one bit.

**Test.** `RepeatedTakeover.TellsOfTheLossThatWasAccepted` in `tests/round/site_takeover_test.cpp`.
