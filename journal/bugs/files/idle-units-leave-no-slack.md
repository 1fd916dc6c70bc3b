# An area whose units all stand at zero is refused

`idle-units-leave-no-slack`. It was found by a model tester of the borders' fixes. **It is still open.**

**How it showed.** The area imports its 100 MW from an outsider that has the swing bus, and its unit of 200 MW runs at 0
MW. 0.7.0 publishes it.

**Cause.** `choose_reference` in `injections.py` chooses no idle unit once the model has any tie, though no member may
have its other half. Nothing then takes the slack.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`, which is expected to fail.
