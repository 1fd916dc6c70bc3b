# An estimate's blackout reached no event or metric

`estimates-blackout-reaches-no-event-or-metric`, found by a model that tested 0.9.0.

**How it showed.** With 300 of 320 MW dark in an estimate, `watch --estimates` printed "0 now, 0 after an outage", and every series was a secure estimate's.

**Cause.** The book kept only counts of an estimate.

**Fix.** Its summary has its cautions. The event, `watch`, Python's `Estimate`, the series `tieline_constraints_cautions` and the alert `TielineEstimateInTrouble` show them.

**Test.** `tests/api/test_estimates_in_the_live_list.py`.
