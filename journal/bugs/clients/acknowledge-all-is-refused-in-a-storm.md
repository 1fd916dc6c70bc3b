# `acknowledge --all` was refused in a storm

`acknowledge-all-is-refused-in-a-storm`, found by a model that tested 0.9.0.

**How it showed.** With 14,000 alarms the command and the Python client acknowledged none.

**Cause.** They sent all IDs in one body, which has a limit.

**Fix.** They send 10,000 at a time, as the console does.

**Test.** `tests/api/test_acknowledgements.py`.
