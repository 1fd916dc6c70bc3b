# Two DC lines of one name are taken for one

`unrelated-dc-lines-are-paired`. It was found by a model tester of the borders' fixes.

**How it showed.** Each center's file has its own line `1`, from another outsider. After the west's outage the tie
carried 500 MW in place of 300 MW.

**Cause.** `boundary_ends` in `cards.cpp` gives the line's name alone, without its buses or the area at its other end. A
name is unique only within one file.

**Fix.** The public name is the unit's label, which the importer makes of the line's two buses and its name. Neighbours
number those buses alike, as for a tie. Renaming the unit would have broken lists that name it.

**Cost.** The buses' numbers are on the card.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`.
