# A restore lost a rollback, and `up` did not make it again

`restore-loses-a-rollback`. A model tester of the fixes to the operator's tools found it, beside [its sibling](up-after-a-restore-puts-an-old-model-back.md).

**How it showed.** A center loaded B, went back to A, and was restored from an earlier backup. `up` with the files of A left B in force, or let a machine that still had B load it.

**Cause.** Unchanged files counted as loaded if their model was registered at all, at whatever rank.

**Fix.** If the note's rank for the folder's own model is above that of the center's newest, the files are registered again at that rank.

**Test.** `test_a_return_to_an_earlier_model_is_made_again`, whose four cases failed without the fix. The tester's script now holds.

**What that left.** `up` guessed the order from two ranks. It did not return to A if a later model C had been lost too, nor if A's files lay elsewhere.

**Second fix, which replaces the first.** The note keeps every version's rank, and `up` sends those that the center has lost to `POST /v1/models/ranks`, which needs no files. Ranks merge by the maximum, so
machines may do that in any order. If the highest is still gone, `up` fails and names it. It leaves the replicas running, since the cure is a registration. An earlier release's note has the highest rank
without its version, and fails the same way. The three cases of `test_a_return_is_made_again_and_*` and `*_whose_files_are_elsewhere_*` failed without it.

**What that left,** as a model tester showed: `submit` looked for the note beside the model's file, not in the center's folder, and a program leaves no note at all. So the center itself now
misses the model of its latest solution, which the ledger names, until one is registered with a rank above that solution's time of measurement. The status warns, `up` fails and `replay` refuses.

**Not covered.** A lost model that no solution used and no command noted. The ledger lists it, but with no time, so nothing shows whether a return to an earlier model came after it.
