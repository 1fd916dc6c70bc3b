# An outage's view was silent on its settled collapse

`outage-view-is-silent-on-its-settled-collapse`, found by a model tester of the clients.

**How it showed.** An outage that collapses once settled looks harmless when opened in the console by its key or name.

**Cause.** An outage that was opened by name looked only at the instant stage.

**Fix.** An outage's own answer has cautions about what follows once it settles, and the dialog has a button for the other stage. `show
--contingencies` and Python's table have the settled verdict.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
