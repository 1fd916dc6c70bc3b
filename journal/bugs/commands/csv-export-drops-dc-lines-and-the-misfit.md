# `export --csv` dropped DC lines and the misfit

`csv-export-drops-dc-lines-and-the-misfit`, found by a model tester of the clients.

**How it showed.** export --csv writes no DC terminals or measurements, and does not say that the center's data are unbalanced.

**Cause.** Its list of tables had not grown with the area's.

**Fix.** It writes DC terminals, measurements, the outages' names and the cautions, and prints the last.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
