# Negative scale sheds more than the load

A model tester of the core found `negative-scale-sheds-more-than-the-load`. A `scale` of -0.2 made a town of 300 MW
export 60, and 360 MW were listed as lost.

**Cause.** Only `add` stopped a load at 0.

**Fix.** `scale` does too.

**Test.** `tests/cluster/test_what_an_outage_takes.py`.
