# After a restore, a running importer had every export refused

A model tester, whose part was "clients and connectors", found `importer-never-registers-a-model-that-a-restore-lost`.
The center no longer knew the version that the importer named.

## Cause

The importer trusted its last registration for as long as the equipment stayed the same.

## Fix

When the center says that it lacks the model, the importer registers it again and repeats the submission.

## Test

`test_a_running_importer_goes_on_after_a_restore_has_lost_its_model`, in
`tests/importer/test_beyond_the_first_export.py`.
