# An acknowledgement covered what a late estimate raised

`acknowledgement-covers-what-a-late-estimate-raised`, found by a model that tested 0.9.0.

**How it showed.** After the operator had read the list, a late estimate raised a line at 180%. `acknowledge --all` covered it.

**Cause.** The late source raised it under the turn that had been seen.

**Fix.** Every source has a turn of its own, which the list gives and an acknowledgement may name. A client that names none can cover such an alarm only from the next list on.

**Test.** `tests/api/test_estimates_in_the_live_list.py`.
