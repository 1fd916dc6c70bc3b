# A last table that had lost its name was dropped

`mat-zeroed-last-table-dropped`. A model tester of the fixes to the clients and connectors found it.

**How it showed.** In an uncompressed file of loose tables, a `dcline` with zeros over its heading was left out with no remark.

**Cause.** Any variable with no name was taken for the one in which MATLAB keeps objects.

**Fix.** That one is an array of bytes. Any other with no name is damage.

**Test.** `test_a_last_table_that_has_lost_its_name_is_not_taken_for_it`, which failed without the fix. The tester's script now holds.
