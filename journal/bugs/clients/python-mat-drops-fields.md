# The Python client dropped a MAT file's fields

`python-mat-drops-fields`. A model tester of the clients and files found it.

**How it showed.** A structure `storage`, a `dcline` of three dimensions, or `version = '1'` never reached the center,
which would have refused them.

**Cause.** The client wrote out only numeric tables.

**Fix.** It sends every field, those that are no table as a word for their kind. A `dcline`, `tie` or `dc_terminal` that
is a cell array is now refused by every way in; the command had passed it over with a remark.

**Beside it.** The lead that every MAT file is "damaged" when SIGCHLD is ignored was real, and has a test in the same
file.

**Test.** `test_the_python_client_refuses_the_mat_files_that_the_command_does`.
