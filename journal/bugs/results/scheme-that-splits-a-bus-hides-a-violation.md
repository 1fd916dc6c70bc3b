# Scheme that splits a bus hides a violation

A model tester of the models found `scheme-that-splits-a-bus-hides-a-violation`. After a triggered scheme had opened a
coupler, only the milder half's low voltage was listed.

**Cause.** The rows of one bus were merged by the snapshot's and the outage's switches, with no moves.

**Fix.** `by_true_buses` joins pieces by the snapshot, the schemes in their order, and last the outage.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
