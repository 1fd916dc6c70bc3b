# Feeds and replicas waited for each other after a restore

`feeds-and-replicas-wait-for-each-other-after-a-restore`. A model that tested 0.9.0 found it.

**How it showed.** All centers restored backups from before the activation. The new importers went on, the earlier program
refused their models, and no solution could activate the version again.

**Cause.** An importer that had once seen the new version never asked again.

**Fix.** It asks before each export, which costs one call of the status. The first form of this waited for the
answer, so with the center down it no longer read the exports that later ones rest on, and a test of the feed failed. Asking only
after a refusal was tried next, and left the new importer feeding the earlier program whenever that took its model.

**Test.** `test_an_importer_hands_over_again_if_a_restore_brings_the_earlier_version_back`.
