# 1,104.00 MW was read as 1 MW

`thousands-separator-read-as-comment`. A model tester of the clients and files found it.

**How it showed.** With a comment column after the value, an unquoted thousands separator pushed the rest of the number
into it. An outage of branch 1,234 was likewise one of branch 1.

**Cause.** The guard knew only decimal commas, only in values, and gave way once any number had a point.

**Fix.** `SplitNumbers` looks at every column that is read. A row with more cells than the header is refused if a comma
could have split a number. One of the right width is refused unless the file shows that its writer writes every cell.
Refusing every number followed by three digits would have been simpler, but buses are often named 101.

**Test.** `Snapshot.ANumberThatACommaHasSplitIntoTheRemarksIsRefused`,
`Outages.AThousandsSeparatorNeverNamesAnotherElement`, and for what must still be taken
`Snapshot.RemarksMayBeNumbersWhereNoCommaCanHaveSplitOne`.
