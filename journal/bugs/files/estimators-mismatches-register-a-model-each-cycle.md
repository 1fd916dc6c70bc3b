# An estimator's mismatches register a model each cycle

`estimators-mismatches-register-a-model-each-cycle`. A model that tested 0.9.0 found it.

**How it showed.** Five CGMES exports with one `SvInjection` under a new identifier got five models. So does a changed voltage
limit.

**Cause.** Each such injection is a load that is named by its identifier, and no snapshot can state a bus's limits.

**Fix.** Open. A mismatch could be stated as its node's `pd` and `qd`.

**Test.** `tests/importer/test_positions_of_devices.py`, marked as open.
