# A MAT file was refused for a sparse matrix beside the case

`mat-refused-for-a-sparse-matrix-beside`. A model tester of the fixes to the clients and connectors found it.

**How it showed.** A `Ybus` of over 10,000 buses beside the case, or in a cell array, gave "a table has more than 100000000 cells".

**Cause.** The count of cells, which has that limit, was also used to tell whether a variable is empty.

**Fix.** A sparse matrix or an object is not counted, and is never taken for empty or for text.

**Test.** `test_what_is_no_table_is_named_and_passed_over`, which failed without the fix. The tester's script now holds.
