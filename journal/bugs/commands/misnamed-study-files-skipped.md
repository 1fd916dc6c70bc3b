# Files with another extension were skipped

`misnamed-study-files-skipped`. A model tester of the clients and connectors found it.

**How it showed.** With `contingencies.csv.txt`, every single outage was studied in place of the list. `snapshots/2.txt` was left out.

**Cause.** Only names that end in `.csv` were looked at.

**Fix.** A file with a list's or a snapshot's name and any other extension is refused, unless the `.csv` is beside it: then it is
the workbook or a backup. Reading it instead was rejected, since `contingencies.csv.off` means the opposite of `contingencies.csv.txt`.

**Cost.** A list that was switched off by renaming its extension must be moved away.

**Test.** `test_a_file_with_another_extension_is_not_skipped`.
