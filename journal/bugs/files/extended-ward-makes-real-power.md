# An extended ward made real power

`extended-ward-makes-real-power`. A model that tested 0.9.0 found it.

**How it showed.** A cut-off bus of 80 MW was live, on 86 MW from the ward.

**Cause.** Its source was a regulating unit, which keeps an island alive.

**Fix.** It is marked as a converter, which holds a voltage and carries no island.

**Test.** `tests/importer/test_pandapower.py`.
