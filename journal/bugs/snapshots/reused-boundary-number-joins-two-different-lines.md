# A boundary's reused number joined two lines

`reused-boundary-number-joins-two-different-lines`. A model tester of earlier testers' leads found it.

**How it showed.** XOLD was removed, and XNEW later got its number. An old model's XOLD was solved as one line with the
neighbour's XNEW.

**Cause.** A stored model keeps its numbers, and halves were matched by number alone.

**Fix.** From protocol 9 on, a half carries a hash of the boundary's public name, and the two must agree.

**Tried or weighed.** Never reusing a number needs a new field in the charter, and would not help where one has been
reused already.

**What remains.** Ties that their owners number themselves have no public name to compare.

**Test.** `tests/cluster/test_named_models.py`.
