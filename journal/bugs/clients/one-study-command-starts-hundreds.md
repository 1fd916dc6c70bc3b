# One command started over a hundred studies

`one-study-command-starts-hundreds`. A model tester of the guards found it.

**How it showed.** With two full disks, `tieline study` failed and had started 147 studies.

**Cause.** Each try started a study, and then answered 503 because its entry could not be saved.

**Fix.** The entry is confirmed before the study starts, and the answer no longer depends on the log.

**What remains.** A try whose answer is lost on its way still starts a second study.

**Test.** `tests/api/test_who_did_what.py`. `tests/store/test_full_disks.py`.
