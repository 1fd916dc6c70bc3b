# A paired DC line runs on when it is switched off

`paired-dc-line-ignores-its-status`. It was found by a model tester of the borders' fixes.

**How it showed.** With `status` 0 the study showed the terminal as not running, and 200 MW still flowed. With `pf` 100
the converter drew 300 MW. Both rows were refused before lines were paired.

**Cause.** `pair_dc_ends` in `boundaries.cpp` adds a terminal of no power under the line's name. Readings and results
treat it as the line, whose power is the unit's.

**Fix.** Results leave that terminal out, and a reading of it is refused with a message that names the table `gen`. So a
paired line looks as an unpaired one does.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`.
