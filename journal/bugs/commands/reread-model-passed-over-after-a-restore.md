# After an upgrade and a restore, `up` passed over the lost newest model

`reread-model-passed-over-after-a-restore`. A model tester of the fixes to the operator's tools found it. It came from [an earlier fix](up-after-a-restore-puts-an-old-model-back.md), and is in no release.

**How it showed.** 0.4.0 loaded files that this version reads as another model. After an upgrade and a restore of an earlier backup, `up` kept the model before them.

**Cause.** Files that give another model than the one that stands for them were noted one rank below it. That is right for files that were passed over. But these had given that model,
and the ranks of 0.4.0 are 1, 2, 3, so they tied with the one before.

**Fix.** Files keep the full rank if `nodes.json` or the note shows that the model came from them.

**Test.** `test_files_that_an_upgrade_reads_anew_keep_the_rank_of_their_model`, which failed without the fix. The tester's script, which uses 0.4.0 itself, now holds.
