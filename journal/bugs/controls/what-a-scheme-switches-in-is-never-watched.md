# What a scheme switches in is never watched

A model tester of the models found `what-a-scheme-switches-in-is-never-watched`. A relay, a bank and a tap on equipment
that a scheme had put in all stayed `held`.

**Cause.** Watches were made only for what was live in the base case.

**Fix.** Whatever a scheme can put in has a watch, and `Watches::sense_in` says in each state whether it is live. The
linear bound needs nothing more: it is used only for an area with no moves, where such equipment stays out.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
