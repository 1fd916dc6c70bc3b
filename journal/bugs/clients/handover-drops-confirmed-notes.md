# The handover dropped an alarm's first notes

`handover-drops-confirmed-notes`, found by a model that tested 0.9.0.

**How it showed.** Of 40 acknowledgements of one alarm, the handover had the last 32, and no sign of the others.

**Cause.** Each alarm held its own copies, and at most 32.

**Fix.** The handover reads the acknowledgements' own notes, which nothing removes. It reads all since its oldest alarm began, 64 at a time, and refuses an answer with over 256 MiB of text.

**Test.** `tests/api/test_acknowledgements.py`, with 300 notes.
