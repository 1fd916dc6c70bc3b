# A takeover lost a confirmed token, and said that nothing was lost

Bug `takeover-loses-a-token-unannounced`. A model that tested 0.9.0 found it.

**How it showed.** A token was added while the link between the sites was down. The primary site was lost just after the link had returned.

**Cause.** The excuse ends once the store's note of the token has arrived. The token itself follows up to 2 s later.

**Fix.** The assessment asks `Access` whether it has every token that a note names. See [the decision](../../decisions/storage/nothing-is-lost-needs-proof.md).

**Test.** `DryRun.NamesATokenThatTheBackupSiteLacks` in `tests/round/site_takeover_test.cpp`.
