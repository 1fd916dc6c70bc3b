# `place` named no file for a typo

`place-names-no-file-for-a-typo`. A model found it while 0.8.0 was being made.

**How it showed.** If a sibling's settings were no valid TOML, `place` passed on the parser's error without the file.

**Cause.** The settings that a new replica inherits were parsed past the reader that names the file and the line.

**Fix.** They go through that reader first.

**Test.** `tests/cli/test_growth.py`, for an added and a moved replica.
