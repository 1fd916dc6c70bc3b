# A MAT file of version 7.3 with many names is refused

`hdf5-mat-file-with-many-names-refused`. A model found it while fixing
[damaged-mat-file-takes-much-memory](damaged-mat-file-takes-much-memory.md).

**How it showed.** `check` refused a sound file with 10,000 or 70,000 bus names after 60 s, and advised `-v7`. On a busy machine it took 1 s for
500 names, 3 s for 1,000 and 9 s for 2,000.

**Cause.** matio 1.5.23 asks HDF5 for the path of each cell of a cell array, and `H5Iget_name` searches the file for it. That was 90% of a
profile, and grows with the square of the cells. The child process that tries the file is ended after 60 s.

**Fix.** matio keeps such a cell open and never uses its path, and it allows for HDF5 giving none. So the program defines `H5Iget_name` itself, and answers
"none" for the dataset that `H5Rdereference2` has just opened. All else goes on to HDF5. matio 1.5.24 dropped the call, and with that version nothing is replaced.

**Rejected.** Answering "none" for every dataset, since matio closes a structure's fields and opens them again by path. A longer limit would mean hours for 70,000
names. matio has no call that reads only some fields of a structure. A reader on HDF5 itself would have to be tried on damaged files anew.

**Cost.** 10,000 names take 1.5 s. On a very busy machine 70,000 took 30 s and 880 MB, since matio holds every cell open.

**What remains.** A cell that is itself a structure is still searched for, since matio uses a group's path. MATPOWER has no such field.

**Test.** `tests/bugs/test_hdf5_mat_file_with_many_names_refused.py`, which was refused after 60 s without the fix. Files with nested cells and arrays of structures
gave the same output before and after.
