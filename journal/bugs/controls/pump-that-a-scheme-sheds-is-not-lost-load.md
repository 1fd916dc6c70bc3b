# Pump that a scheme sheds is not lost load

A model tester of the models found `pump-that-a-scheme-sheds-is-not-lost-load`. A pump of 100 MW that a scheme stopped
was in no list of losses.

**Cause.** Only loads counted as shed.

**Fix.** `Devices::shed` counts units too: what they drew as load, and what they made as generation. A unit that the
outage itself names is not shed.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
