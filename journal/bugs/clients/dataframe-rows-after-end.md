# A DataFrame with rows after its end was taken

`dataframe-rows-after-end`. A model tester of the fixes to reads and files found it.

**How it showed.** A whole export with a cut one behind it was refused as a file, and published as a DataFrame.

**Cause.** Any `end` row would do, so that a sorted DataFrame is taken.

**Fix.** It must be the last, by position or by its label.

**Test.** `test_a_dataframe_from_a_file_that_was_cut_off_is_refused`.
