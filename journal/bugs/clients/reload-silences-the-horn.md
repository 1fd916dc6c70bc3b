# A reload silenced the horn

`reload-silences-the-horn`, found by a model that tested 0.9.0.

**How it showed.** After a reload and a click, an alarm that nobody had acknowledged or silenced made no sound.

**Cause.** The page took all of its first list for heard, and an old list only if it had seen it fresh.

**Fix.** The horn sounds for all that this tab has not silenced, which it keeps in `sessionStorage`.

**Test.** `tests/api/test_console_of_constraints.py`.
