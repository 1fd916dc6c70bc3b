# An estimate dropped the absent owner's worst tie outages

`estimate-drops-the-worst-tie-outages`. A model that tested 0.9.0 found it.

**How it showed.** The loss of a tie collapsed its other owner, left the units short, or darkened 400 MW. Once the center that
listed it was absent, the estimate had no such outage and no caution. One that only overloaded a line was kept.

**Cause.** The heir read the ties from `lines` in its own state after the outage. Only the lanes leave those, and a shortfall
leaves no state at all.

**Fix.** The general path names an outage's live ties in its result, whatever the verdict. The lanes' states are still read,
since they also show the ties that an outage darkens, and 0.9.0's solutions have nothing else. Where such an outage turns
`undetermined`, the caution says that it was a collapse or a shortfall.

**Cost.** A few bytes in the assessment for each hard outage of a tie. Every center can read which ties those keys open.

**Not taken.** The heir could save the ties from the questions, but some shortfalls are found before it is asked any.

**Test.** `test_the_absent_owners_tie_is_studied_whatever_its_loss_came_to` in `tests/study/test_findings_of_doubted_estimates.py`.
