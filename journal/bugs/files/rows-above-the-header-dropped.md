# Rows above the header were dropped

`rows-above-the-header-dropped`. A model tester of the solver's answers and the clients found it.

**How it showed.** A list that had been sorted together with its header was taken with one of its three outages, if its
elements were written as `12.0`.

**Cause.** The check of title rows took only plain digits for an element.

**Fix.** It takes any number.

**Test.** The two new rows among the refusals in `tests/grid/snapshot_test.cpp`.
