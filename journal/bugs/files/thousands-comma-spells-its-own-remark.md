# A thousands comma spells its own remark

`thousands-comma-spells-its-own-remark`. It is what the fix of `thousands-comma-passes-for-a-remark` left, and the model
that wrote that fix noted it.

**How it shows.** A row that has a thousands comma and lacks its remark, such as `bus,2,pd,1,104`, is read as 1 if
another row of that element has the remark `104`.

**Cause.** The file is, byte for byte, a sound one with 1 MW at a bus named 104.

**Fix.** No reader can tell the two apart, so both are refused, and the table of remarks by element is gone. The cost falls
on a sound file with a whole value of up to three digits before an unquoted remark of exactly three. Its message says to quote the
remark. `snapshot_test.cpp` had required that file to be taken, and now requires it to be refused.

**Test.** `tests/grid/test_remarks_that_are_numbers.py`.
