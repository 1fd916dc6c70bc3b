# Full disks confirmed no withdrawal

`full-disks-confirm-no-withdrawal`. A model tester of the operator's tools found it while 0.8.0 was being made.

**How it showed.** With `keys/` on a full disk, every withdrawal got 503, and after a restart so did all named tokens.

**Cause.** The list of tokens is replaced by a new file, which had no room. A replica that could not save it answered no
sibling at all.

**Fix.** A file beside the list holds room for the next one. A replica also answers mere comparisons of lists when it
cannot save.

**Cost.** 32 kB and twice the list, in `keys/`.

**Test.** `tests/store/test_calls_on_full_disks.py`.
