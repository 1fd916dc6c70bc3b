# A small change was multiplied by loads that nearly cancel

`con-change-multiplies-loads-that-nearly-cancel`. A model that tested 0.9.0 found it.

**How it showed.** Shedding 4 MW at a bus of 50 and -45 MW lost 40.

**Cause.** All loads were scaled by the amount over their net sum. Units were shared the same way.

**Fix.** One function leaves the negative ones out, unless all are. So a bus can shed all that its loads draw, as if its infeed were a unit.

**Test.** `tests/importer/test_changes_of_power.py`.
