# The console hid the load that a scheme sheds

`console-hides-load-that-a-scheme-sheds`, found by a model tester of the clients.

**How it showed.** The console says that no outage loses load or endangers the center, though a scheme sheds 120 MW once settled.

**Cause.** It read the settled losses, and dropped them.

**Fix.** `stages.js` merges both stages for the tables of losses, unsolved outages and causes, in solutions and studies alike. There is also a
caution.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
