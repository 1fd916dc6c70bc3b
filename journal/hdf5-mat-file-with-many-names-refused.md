# A MAT file of version 7.3 with many names is refused

`hdf5-mat-file-with-many-names-refused`. Open. A model found it while fixing
[damaged-mat-file-takes-much-memory](damaged-mat-file-takes-much-memory.md).

**How it shows.** `check` refuses a sound file with 10,000 or 70,000 bus names after 60 s, and advises `-v7`. On a busy machine it took 1 s for
500 names, 3 s for 1,000 and 9 s for 2,000.

**Cause.** matio 1.5.23 asks HDF5 for the path of each cell of a cell array, and `H5Iget_name` searches the file for it. That was 90% of a
profile, and grows with the square of the cells. The child process that tries the file is ended after 60 s.

**Considered, and not built.** A longer limit would mean hours for 70,000 names. matio has no call that reads only some fields of a structure. A cure
needs a matio without that search, or a reader of this version on HDF5 itself, which would have to be tried on damaged files anew.

**Test.** `tests/bugs/test_hdf5_mat_file_with_many_names_refused.py`, expected to fail. It waits 5 s, not for the refusal.
