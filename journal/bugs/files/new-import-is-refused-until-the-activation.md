# A new import was refused until the activation, with no word of why

`new-import-is-refused-until-the-activation`. A model that tested 0.9.0 found it.

**How it showed.** A center that had upgraded imported its area, and its own replicas said that a column was unknown.

**Cause.** They run the earlier program until the activation. Only `--watch` follows that with the earlier importer.

**Fix.** While an upgrade is under way, the refusal of a model names the protocol and that way round. The patch of 0.9.0 does the
same, since every area's import now states the ranges of its boundaries. Passing over those columns was the other way. The stored
model would then lack them for good, with nobody told.

**Test.** `test_the_last_release_names_the_upgrade_when_it_refuses_a_new_import`.
