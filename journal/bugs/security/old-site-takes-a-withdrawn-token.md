# The site that was shut out took a withdrawn token

Bug `old-site-takes-a-withdrawn-token`. A model that tested 0.9.0 found it.

**How it showed.** The primary site was cut off, the backup site took over, and an admin token was withdrawn. Both old machines went on giving
the model to it.

**Cause.** The lease dropped only the store's messages. Lists of tokens went past it, so the two old replicas stayed a majority. So did
the messages by which a study's order and end reach a majority.

**Fix.** Each envelope among siblings states the sender's place in the ledger, and `Replica::counts` judges it. From a sibling that
does not count, `Access` takes only withdrawals, and the rounds take nothing. Fresh news end with the lease. The backup replica
counts no standby until the old leases are over, so it confirms no withdrawal before the old site has stopped.

**Cost.** In the first 13 s of a takeover no token is added, and no withdrawal confirmed.

**Test.** `test_the_old_site_takes_no_token_that_the_new_one_has_withdrawn` in `tests/cluster/test_what_a_takeover_keeps.py`,
and `PrimarySite.CountsNoSiblingForAStudyWithoutALease`.
