# Negative load offsets shed load

A model tester of the models found `negative-load-offsets-shed-load`. A scheme that tripped loads of 50 and -80 MW
reported no loss.

**Cause.** What was shed was summed with its signs.

**Fix.** `Devices::shed` counts each load by its own sign.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
