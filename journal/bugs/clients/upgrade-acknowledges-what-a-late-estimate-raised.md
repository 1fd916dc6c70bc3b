# The upgrade acknowledged what a late estimate had raised

`upgrade-acknowledges-what-a-late-estimate-raised`, found by a model that tested the new book of alarms.

**How it showed.** Under 0.9.0 a late estimate raised an acknowledged line again at 180%. After the upgrade its alarm had ended.

**Cause.** The conversion gives effect to acknowledgements that 0.9.0 recorded without any. It went by turns, and a late source had raised under the turn that was acknowledged.

**Fix.** It also requires that the raising source stands before that list among the recent ones.

**Test.** `tests/cluster/test_released_alarms.py`.
