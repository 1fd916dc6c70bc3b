# A restore lost a rollback, and `up` did not make it again

`restore-loses-a-rollback`. A model tester of the fixes to the operator's tools found it, beside [its sibling](up-after-a-restore-puts-an-old-model-back.md).

**How it showed.** A center loaded B, went back to A, and was restored from an earlier backup. `up` with the files of A left B in force, or let a machine that still had B load it.

**Cause.** Unchanged files counted as loaded if their model was registered at all, at whatever rank.

**Fix.** If the note's rank for the folder's own model is above that of the center's newest, the files are registered again at that rank.

**Test.** `test_a_return_to_an_earlier_model_is_made_again`, whose four cases failed without the fix. The tester's script now holds.
