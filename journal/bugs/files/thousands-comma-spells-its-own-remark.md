# A thousands comma spells its own remark

`thousands-comma-spells-its-own-remark`. It is what the fix of `thousands-comma-passes-for-a-remark` left, and the model
that wrote that fix noted it. **It is still open.**

**How it shows.** A row that has a thousands comma and lacks its remark, such as `bus,2,pd,1,104`, is read as 1 if
another row of that element has the remark `104`.

**Cause.** The file is, byte for byte, a sound one with 1 MW at a bus named 104.

**Why it stays.** No reader can tell the two apart, and `tests/grid/snapshot_test.cpp` requires the sound one to be
taken. A cure must refuse both.

**Test.** `tests/grid/test_remarks_that_are_numbers.py`, which is expected to fail.
