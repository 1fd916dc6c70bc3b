# A damaged MAT file took much memory

`damaged-mat-file-takes-much-memory`, from the list of known bugs. It is cured for uncompressed files alone.

**How it showed.** One flipped bit in a table's size made `check` take 250 MB before it refused the file.

**Cause.** matio makes room for the sizes that a file states.

**Fix.** The elements of a file of version 5 are walked first. One that is longer than the file, or an array with more
cells than bytes, refuses it.

**A wrong guess.** Flipping bits in a small file found a second place, which took 1 GB. I took it for the length of one
field name, but that test passed without a fix. It was the length of the block of names.

**What remains.** Compressed arrays are not inflated for the walk. Of 2,096 flips in one such file, 13 took over 90 MB or
over 5 s on a busy machine. Version 7.3 was not tried.

**Cost.** One pass over the tags.

**Test.** `tests/bugs/test_damaged_mat_file_takes_much_memory.py`, whose compressed case is expected to fail.
