# Tap steps the wrong way after the outage

A model tester of the models found `tap-steps-the-wrong-way-after-the-outage`. After a coupler's outage a tap ran to its
end stop, for a bus that it no longer fed.

**Cause.** Its direction was found once, in the base case.

**Fix.** `TransformerSides` searches the state at hand, for each tap that is outside its band.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
