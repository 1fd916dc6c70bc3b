# Losing the spur to a small unit blacked out a fed area

`spur-to-a-small-unit-blacks-out-a-fed-area`. A model that tested 0.9.0 found it.

**How it showed.** An area that imported 100 of its 110 MW lost all of them with the line to its one unit.

**Cause.** Any regulating unit with a range made an island run itself, so its ties stayed fixed loads.

**Fix.** [Megawatts decide who carries an island](../../decisions/files/megawatts-make-pockets.md).

**Test.** `tests/importer/test_sizes_of_outsiders.py`.
