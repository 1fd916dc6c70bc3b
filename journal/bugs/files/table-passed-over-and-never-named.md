# A table was passed over and never named

`table-passed-over-and-never-named`, found by a model tester of the clients. Its script was lost, so every way in was tried with `.m` and MAT files.

| What was lost in silence | Now |
|---|---|
| An unknown field, in `init` of a `.m` file and in `up`. Both dropped the reader's remarks | A note |
| The same in the Python client, where only an attribute of the returned string had it | A warning too |
| A table that is a variable beside the case, such as `dcline` next to `mpc`, by every way in | Refused if it is DC lines or ties that the case lacks, and otherwise named |
| `storage`, `branch_g` and their like as a cell array of numbers. It was named, but as harmless | Refused. A cell array of names is still passed over |
| pandapower's shares of voltage-dependent load, in further columns of `bus`; the angle of a second external grid. A second tester's leads | A remark names the buses. The physics stays: constant power, and one reference in an island |
| A `branch_g` or `reference_rank` that was cut from the end of a file, though the model in force has it | Refused, like the other tables |
| The file of `check --snapshot ""` | Every option refuses an empty value |

**Cause.** Only the structure's fields were looked at, a cell array was taken for names, and two commands did not print what the reader said.

**Also.** `mpc.dcline = {}` was refused although it is empty. It is now an empty table.

**Cost.** A workspace that was saved whole gets a note of its other tables. They are not refused, since `load` or `bus` beside a case is mostly a copy or a profile.

**Tests.** `tests/grid/test_model_files.py` and `Revision.ACaseCutBeforeAnOptionalTableShows`.
