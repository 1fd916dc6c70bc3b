# A MATLAB `table` in a case was read as empty

`mat-table-object-read-as-empty`. A model tester of the clients and connectors found it.

**How it showed.** With `mpc.dcline = readtable(...)`, case39 was published without its DC line of 150 MW, and nothing named the field.

**Cause.** matio gives an object no lengths, so it counted as a table of no cells. As a variable of its own it has no name either, and was dropped unseen.
SciPy calls every such variable "None", so the Python client lost the name too.

**Fix.** An object where a table is wanted is refused by name. The walk of the file's sizes reads the names of variables, and the Python client loads them one by one.
So an object beside the case is named or refused as a matrix there is. In version 7.3 an object has lengths, and was refused already.

**Test.** `test_a_matlab_object_is_not_read_as_an_empty_table`, by every way in. Five of its six cases failed without the fix. The tester's script now holds.
