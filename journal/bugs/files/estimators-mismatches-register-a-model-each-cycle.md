# An estimator's mismatches register a model each cycle

`estimators-mismatches-register-a-model-each-cycle`. A model that tested 0.9.0 found it.

**How it showed.** Five CGMES exports with one `SvInjection` under a new identifier got five models. So does a changed voltage
limit.

**Cause.** Each such injection is a load that is named by its identifier, and no snapshot can state a bus's limits.

**Fix.** A mismatch of CGMES or IIDM is its bus's `pd_mw` and `qd_mvar`, which snapshots state. It is no longer a load with a name.
The voltage limit stays open as `voltage-limit-registers-a-model`, for lack of time. It needs two new readings.

**Test.** `tests/importer/test_positions_of_devices.py`.
