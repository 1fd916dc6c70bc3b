# A rollback at an upgrade was passed over

`rollback-at-an-upgrade-is-passed-over`. A model tester of the fixes found it. It is what was left of [up-passes-over-changed-files](up-passes-over-changed-files.md).

**How it showed.** 0.4.0 ran `up` with A, and then with B. While all was down for the upgrade, `model.m` was put back to A. B stayed in force.

**Cause.** With no `last-up`, every earlier model counted as one that the center had replaced meanwhile.

**Fix.** The `model_version` in `nodes.json` and its rank stand in for the note. Files that give an earlier model than that have changed, whatever their time.

**A second case.** A new model that `cp -p` had put there, with a time before the last `up`, was passed over too. The inode's time now counts as well. I had first rejected
that, since every inode of a copied folder is new, and unchanged files that now read differently [must not be loaded](upgrade-registers-a-second-model.md). So it
counts only if the inode of the center's key is older than the last `up`.

**Limit.** 0.4.0 kept no digest of the files. In a folder that was copied whole since its last `up`, nothing tells a new file with an old time from one that now reads
differently. `up` then says that it keeps the center's model, and the changelog gives the step.

**Tests.** `test_files_that_are_put_back_before_an_upgrade_are_loaded` and `test_a_file_with_an_old_time_is_loaded_at_an_upgrade_unless_all_were_copied`. Both failed without the fix.
