# A paired boundary stayed a fixed load

`paired-boundary-stays-a-fixed-load-unannounced`. A model tester of earlier testers' leads found it.

**How it showed.** After an amendment paired a boundary, `up` said that all had their models, and snapshots were
published without the tie.

**Cause.** The pairing is fixed when a model is registered, and `up` compared only the files' bytes.

**Fix.** `status` compares the newest model with the charter, and gives `outdated_boundaries`. `up` then registers the
folder's files again if they are that model's source, and otherwise exits with 1.

**Tried or weighed.** Refusing submissions on the old model would stop the whole federation at the adoption, until both
owners had acted.

**Test.** `tests/cluster/test_named_models.py`.
