# Nobody judges an outsider's end of a tie

`nobody-judges-an-outsiders-end`. It is what the fix for branches that are rated only abroad left, and the model that
wrote that fix noted it. **It is still open.**

**How it shows.** With `--area`, a tie to a non-member is judged only at the center's own end. An overload at its far
end alone is missed.

**Cause.** The model ends at the tie's midpoint, and leaves the far limits to the neighbour.

**Weighed, and not tried.** Judging the far limits at the near end would still miss the test's case, in which the
ratings are equal and the line's charging makes the currents differ. The model would need the whole branch.

**Test.** `tests/importer/test_rare_states.py`, which is expected to fail.
