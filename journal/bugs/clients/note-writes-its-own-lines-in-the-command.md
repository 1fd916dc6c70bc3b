# A note wrote its own lines in the command

`note-writes-its-own-lines-in-the-command`, found by a model that tested 0.9.0.

**How it showed.** A note with line ends printed "Within its limits again: 1" as a heading above an overload.

**Cause.** Tables let line feeds pass.

**Fix.** `Table::print` turns them into spaces, in every command.

**Test.** `tests/api/test_acknowledgements.py`.
