# After a restore, `up` made a rollback again that had been undone

`up-after-a-restore-revives-an-undone-rollback`. A model tester of the fixes to the operator's tools found it. It came from [the fix for a lost rollback](restore-loses-a-rollback.md), and is in no release.

**How it showed.** A center loaded B, was backed up, went back to A and forward to B again. The restore had B in force, and `up` with the files of A put A over it.

**Cause.** `up` made the return to A again without asking whether it had still stood at the last call.

**Fix.** It does so only if the folder's model was the newest then.

**What a folder cannot know.** If B came back from elsewhere after the folder's last `up`, and the restore lost that too, the folder sees just a lost rollback. B must be loaded again, as the guide says of every newer model.

**Test.** `test_a_return_that_was_undone_is_not_made_again`, which failed without the fix. The tester's script now holds.
