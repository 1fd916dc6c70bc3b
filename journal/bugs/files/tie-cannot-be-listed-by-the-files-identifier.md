# A tie of a whole network cannot be listed by the file's name

`tie-cannot-be-listed-by-the-files-identifier`.

**How it showed.** With a merged CGMES, UCTE-DEF or IIDM network, an outage list that named one half of a line through a
boundary point was refused with "the model has no branch". The same list worked when each center imported its own file.

**Cause.** The two halves become one branch, `ONE + OTHER`, and their own names were dropped.

**Fix.** The importer notes which branch each half became, and writes that name into the list's rows of the kind `branch`.
Other rows keep their bytes, and no line moves, so Tieline's messages still point into the user's file. A plain number
stays a number, as everywhere in a list.

**Not chosen.** Second names in the model would also serve snapshots and studies, but they change a stored form. It was
not built. So only a list that passes through `--outages` may use a half's name.

**Test.** `test_either_halfs_name_lists_a_tie_of_a_whole_network` in `tests/importer/test_borders.py`.
