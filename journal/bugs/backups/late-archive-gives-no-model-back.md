# An archive that was mounted late gave no model back

`late-archive-gives-no-model-back`. A model tester of the operator's tools found it while 0.8.0 was being made.

**How it showed.** After a restore, an archive's solutions came back once it was mounted, but their model was never
copied. Replacing that machine lost them.

**Cause.** Lost solutions were looked for every second, and lost models once.

**Fix.** The same review looks for both.

**Test.** `tests/store/test_archives_mounted_late.py`.
