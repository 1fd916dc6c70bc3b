# A restore lost a new model without a word

`restore-loses-a-new-model-without-a-word`. A model tester of the operator's tools found it.

**How it showed.** `up` exited with 0, and snapshots went on with the older model.

**Cause.** Only the latest solution's model was looked for.

**Fix.** The last model that the ledger names counts too. `up` fails for it until any model is registered or raised,
and `status` warns until a new one is added.

**Test.** `tests/cli/test_restores.py`.
