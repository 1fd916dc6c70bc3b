# `verify` passed a backup that `restore` refused

`verify-passes-a-backup-that-restore-refuses`. A model tester of the operator's tools found it.

**How it showed.** An empty `backup-of` or charter passed as whole.

**Cause.** It read only rows and blobs.

**Fix.** It makes `restore`'s checks and reads the charter, also where `backup-of` is missing.

**Test.** `tests/cli/test_restores.py`.
