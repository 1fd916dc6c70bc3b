# An estimate stayed pending after its snapshot was published

**How it showed.** Seed 12 of `RandomFaults.ALostRouteFailsNothing`, during the work on 0.10.0: three centers' estimate had no end
for two minutes. The next change of timing hid it, also in further seeds. A debugger counted 663 excuses in the failing program.

**Cause.** A replica that knew the snapshot to be published excused itself as if it were behind. The conductor then asked its
siblings, who did the same, until the deadline.

**Fix.** A replica that is ahead refuses the attempt. The job is queued again, where it ends as overtaken.

**Test.** `EndsWhenItsSnapshotIsPublishedBeforeAllHaveJoined` in `tests/study/advisory_test.cpp`.
