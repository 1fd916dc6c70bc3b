# A DataFrame's text was not judged as a file's

`dataframe-skips-file-rules`. A model tester of the clients and files found it.

**How it showed.** The element `1.000`, refused in a file, opened branch 1 when it came as text in a DataFrame.

**Cause.** The client converted the column to numbers itself. It also took any row whose table is `end` for the marker.

**Fix.** Only floats that are whole become integers; text goes to the center as it is. The marker must have its other
cells empty.

**Test.** `test_a_dataframes_text_is_judged_as_a_files_is`.
