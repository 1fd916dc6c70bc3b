# The first of two joined files was dropped

`first-of-two-joined-files-dropped`. A model tester of the clients and connectors found it.

**How it showed.** A file with semicolons, joined above one with commas, was taken for title rows. A branch that it opened
was published as closed. A row put above a pandas file vanished likewise, and a repeated header could rename the column of
remarks to `unit`, so that kW were read as MW.

**Cause.** The guard on title rows split them only at the header's separator, and looked only at the header's places. The
repeated header was compared only in the columns that are read.

**Fix.** One test says whether a line reads as data: split at every separator and quote at once, it has three cells or more,
among them a table's name and a number. Such a line is refused wherever the reader would pass it over, which is above the
header and [inside a quoted remark](ditto-marks-swallow-rows.md). A repeated header gets the first one's check of its names.
Demanding that it equal the first was rejected: a second file with no column of remarks is harmless.

**Cost.** A title such as `bus,118,branch,186` is refused.

**Tests.** `Snapshot.NoRowOfDataIsTakenForATitle`, `Snapshot.ARepeatedHeaderBringsNoUnknownColumn`.
