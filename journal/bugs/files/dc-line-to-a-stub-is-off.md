# A DC line to a neighbour without units is off

`dc-line-to-a-stub-is-off`. It was found by a model tester of the borders' fixes.

**How it showed.** The west's RAW file has only the converter's bus of the east, as files of one synchronous grid do.
The published solution has the east sending 50 MW and the west receiving none.

**Cause.** `_are_fed` in `own_area.py` takes a far bus for dead unless the center's own file connects it to a running
unit.

**Fix.** A far bus is dead only if it is off, or if the file has units on its side of the border and none feeds it. The
importer lists each line that it turns off.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`.
