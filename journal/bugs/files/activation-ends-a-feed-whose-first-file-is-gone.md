# The activation ended a feed whose first file was gone

`activation-ends-a-feed-whose-first-file-is-gone`. A model that tested 0.9.0 found it.

**How it showed.** The export that `import --watch` was started with had been tidied away. At the activation the importer exited,
and every later snapshot was late.

**Cause.** A change of release runs the first command line again.

**Fix.** An importer that has a previous release beside it copies its first file to `.imported-first` in the center's folder, and
every later command line names the copy. That costs the room of one export.

**Test.** `test_the_previous_importer_runs_until_the_activation_and_needs_no_first_file`.
