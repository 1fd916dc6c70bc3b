# An area whose units all stand at zero is refused

`idle-units-leave-no-slack`. It was found by a model tester of the borders' fixes.

**How it showed.** The area imports its 100 MW from an outsider that has the swing bus, and its unit of 200 MW runs at 0
MW. 0.7.0 publishes it.

**Cause.** `choose_reference` in `injections.py` chooses no idle unit once the model has any tie, though no member may
have its other half. Nothing then takes the slack.

**Fix.** `--watch` knows the charter, and chooses an idle unit if no tie is paired. Always choosing one would bring back
a wrong answer in place of a refusal. [The other cases came later](idle-members-leave-no-slack.md).

**Test.** `tests/importer/test_files_that_end_at_the_border.py`.
