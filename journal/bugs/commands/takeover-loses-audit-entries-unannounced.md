# A takeover's losses left out the audit log and the advisory setting

Bug `takeover-loses-audit-entries-unannounced`. A model that tested 0.9.0 found it.

**How it showed.** Both were lost with `--accept-loss`, and neither was named.

**Cause.** `takeover` and `recover` each had a list of their own, and neither was whole.

**Fix.** Both print `kinds_of_writes`.

**Not cured.** The audit log marks the gap only by the takeover's own entry, with `accept_loss=true`.

**Test.** `RepeatedTakeover.TellsOfTheLossThatWasAccepted` in `tests/round/site_takeover_test.cpp`.
