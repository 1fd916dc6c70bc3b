# Ditto marks swallowed rows

`ditto-marks-swallow-rows`. A model tester of the clients and connectors found it.

**How it showed.** Of three opened branches with the remarks `maintenance`, `"` and `"`, the third was published as closed.
Beside that, the unquoted ids `Line 4, circuit 1` and `Line 4, circuit 2` before a column of remarks became one double outage.

**Cause.** A quoted cell may run over line ends, and nothing looked at what it held.

**Fix.** A row that spans several lines is refused if more than one of them [reads as data](first-of-two-joined-files-dropped.md).
Looking inside the cell alone would have missed a column of remarks in the middle, where the cell holds two halves of rows.
Rows that share an id are refused if a comma and a space lead from it to remarks that differ.

**Cost.** A true remark that quotes a whole row on a line of its own is refused, and so is a typed multiple outage with
`, ` between its last-placed id and differing remarks, until the id is quoted.

**Tests.** `Snapshot.NoRowOfDataIsTakenForPartOfARemark`, `Outages.ACommaInAnIdNeverJoinsTwoOutages`.
