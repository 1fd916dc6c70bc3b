# A folder named `Snapshots` is passed over

`snapshots-folder-with-a-capital-passed-over`. A model tester of the clients gave it as a lead.

**How it showed.** `split` took `Case.M`, `Contingencies.CSV` and `1.CSV`, but made a study with `Snapshots/` into one of the case's own readings, with a note.

**Cause and fix.** The folder was looked up by its exact name. It now goes through the lookup of the outage list, where the exact name wins over another spelling.

**Test.** `test_a_folder_of_snapshots_is_read_whatever_its_capitals`, which failed without the fix.
