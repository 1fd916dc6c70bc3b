# A MAT file of version 7.3 with many names is refused

`hdf5-mat-file-with-many-names-refused`. A model found it while fixing
[damaged-mat-file-takes-much-memory](damaged-mat-file-takes-much-memory.md).

**How it showed.** `check` refused a sound file with 10,000 or 70,000 bus names after 60 s, and advised `-v7`. On a busy machine it took 1 s for
500 names, 3 s for 1,000 and 9 s for 2,000.

**Cause.** matio 1.5.23 asks HDF5 for the path of each cell of a cell array, and `H5Iget_name` searches the file for it. That was 90% of a
profile, and grows with the square of the cells. The child process that tries the file is ended after 60 s.

**Fix.** HDF5 remembers the path of an object that was opened by its path. So the program defines `H5Rdereference2` itself: it lists the group `/#refs#` once,
and opens each cell by its path there. All else goes on to HDF5. matio 1.5.24 dropped the slow call, and with that version nothing is replaced.

**A first try** answered that a referenced dataset has no path, which matio allows. It left [cells of structures](mat-73-with-cells-of-structures-refused.md).

**Rejected.** A longer limit would mean hours for 70,000 names. matio has no call that reads only some fields of a structure. A reader on HDF5 itself would have
to be tried on damaged files anew.

**Cost.** On a busy machine 10,000 names took 2.5 s, and 30,000 took 8 s and 450 MB, since matio holds every cell open.

**Test.** `tests/grid/test_model_files.py`, which was refused after 60 s without the fix. Files with nested cells and arrays of structures
gave the same output before and after.
