# Too many violations hid the whole area

`many-violations-hide-the-whole-area`. A model tester of the fixes to reads and files found it. [The bound on a
read](one-read-exhausts-memory.md) had caused it.

**How it showed.** Past a million violations `show`, `export` and the console gave nothing of the area, and no call gave
the base case's violations.

**Cause.** They always ask for the list that is refused.

**Fix.** `lists=base_violations` gives those alone. The three fall back on it, and say so. `export` then exits with 1,
since a program must not take its table for whole; the tester's script wants 0, and so still fails on that.

**Test.** `tests/api/test_large_reads.py`.
