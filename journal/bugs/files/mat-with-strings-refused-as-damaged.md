# A sound MAT file with a MATLAB string was refused as damaged

`mat-with-strings-refused-as-damaged`. A model tester of the clients and connectors found it. `3433e12` has it too.

**How it showed.** 30 of 120 cases whose bus names were a string array were refused as "cut off or damaged". The others got a remark on a variable with no name.

**Cause.** MATLAB appends a variable with no name, which holds the insides of strings, tables and objects. For some compressed bytes matio reports an error there, and any error counted as damage.

**Fix.** The walk that checks the file's sizes and checksums also counts its variables, without a last one that has no name. matio reads only those. Damage inside the last one is still refused, by the walk.

**Test.** `tests/grid/test_model_files.py`, with 60 such variables. Without the fix one was refused and the rest got the remark. The tester's two files are now read.

A file of version 7.3 with a function handle is still refused, with the advice to save it as `-v7`.
