# An estimate named 20 MW as the worst loss of load, and left out 610 MW

`estimate-hides-the-largest-loss-of-load`. A model that tested 0.9.0 found it.

**How it showed.** A neighbour went down and a city's load rose. The live list dropped the outage that darkens the city, and
called a village the worst.

**Cause.** One function withheld stages both for doubt and for the bound on the slack, and stripped their losses. The largest
losses move the ties most, and so are doubted first.

**Fix.** [Doubt marks findings](../../decisions/snapshots/doubt-marks-findings.md). Only the bound still erases them, in a function of its own.

**Test.** `test_a_doubted_outage_keeps_its_loss_of_load` in `tests/study/test_findings_of_doubted_estimates.py`.
