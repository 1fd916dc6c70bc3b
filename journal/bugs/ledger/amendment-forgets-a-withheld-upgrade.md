# An amendment renewed an offer that was withheld

`amendment-forgets-a-withheld-upgrade`. A model that tested 0.9.0 found it.

**How it showed.** Replicas with a slip in their settings held the upgrade back. After an amendment the warning was gone, the
next solution activated the version, and they exited.

**Cause.** Each run began as if a trial had just passed.

**Fix.** Each run begins without the offer, and with a trial. The patch of 0.9.0 has the same. A start offers some tens of
milliseconds later.

**Test.** `test_an_amendment_does_not_renew_an_offer_that_was_withheld`, in `tests/cluster/test_restarts_that_nobody_chose.py`.
