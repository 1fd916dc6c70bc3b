# The importer ended when its log could not be written

`importer-ends-when-its-log-cannot-be-written`. A model that tested 0.9.0 found it.

**How it showed.** `import --watch` exited at a closed pipe or a full disk, and hung at a pipe that nobody read. Every center's
snapshots were then refused.

**Cause.** Each message was a plain `print`, also in the handlers of errors.

**Fix.** A feed's two streams go through one bounded queue and one thread, which drops and counts what it cannot write. Replacing
the streams also covers what libraries print. A kill can now lose the last line or two.

**Test.** `tests/importer/test_logs_of_a_feed.py`.
