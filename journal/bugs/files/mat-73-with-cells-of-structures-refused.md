# A MAT file of version 7.3 with cells of structures was refused

`mat-73-with-cells-of-structures-refused`. A model tester of the fixes found it.

**How it showed.** A file with an unused cell array of 3,000 structures was refused after 60 s.

**Cause.** The first fix for [many names](hdf5-mat-file-with-many-names-refused.md) skipped the search for a dataset's path. A structure is a group, and matio needs the paths of its fields.

**Fix.** Cells of any kind are opened by their paths, as that file describes. It costs one listing of them.

**Test.** `test_the_names_of_ten_thousand_buses_are_read_quickly`, whose case with structures failed without the fix.
