# A phase shifter between its steps registers a model each cycle

`phase-shifter-between-steps-registers-a-model-each-cycle`. A model that tested 0.9.0 found it.

**How it showed.** Five RAW exports that differed only in such an angle got five models.

**Cause.** The present angle becomes a further step, and steps are equipment.

**Fix.** Open. It needs the same column as `shunt-between-steps-settles-past-its-rating`.

**Test.** `tests/importer/test_positions_of_devices.py`, marked as open.
