# `up` stopped a healthy replica over a model that was no longer used

A model tester of the operator's tools found `up-stops-a-replica-over-a-stale-model`. A center corrected its model from the
operator's folder and adopted reactive limits. From then on `up` on its machines was refused their old `model.m`, and stopped the replica.

**Cause and fix.** As for [the second model after an upgrade](upgrade-registers-a-second-model.md): `up` registered the files at
every start, and now does so only when they have changed. Files that have been edited and are refused still fail the command.

**Test.** `tests/cli/test_up_and_down.py`.
