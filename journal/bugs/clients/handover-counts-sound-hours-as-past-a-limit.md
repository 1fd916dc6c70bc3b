# The handover counted sound hours as past a limit

`handover-counts-sound-hours-as-past-a-limit`, found by a model that tested 0.9.0.

**How it showed.** A line was overloaded for two cycles, six hours apart. The command had "6.0 h" under "past a limit".

**Cause.** The figure is the span from the first raising to the last return.

**Fix.** The command and the console call it "open for".

**Test.** `tests/api/test_acknowledgements.py`.
