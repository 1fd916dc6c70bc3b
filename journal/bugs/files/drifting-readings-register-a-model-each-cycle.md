# Three readings registered a model in each cycle

`drifting-readings-register-a-model-each-cycle`. A model tester, whose part was the importer's fixes, found it.
Three exports gave three models.

## Cause

A change in PERCENT past PMIN became a `set` in MW, IMAX was read at the solved voltage, and `rate_c_mva` counted as
equipment.

## Fix

The change stays a `scale`, with `past_limits`; before protocol 9 it still costs models. IMAX is read at the setpoint,
where the converter first meets it. A snapshot states `rate_c`.

## Test

`test_a_reading_drifts_without_a_new_model`,
in `tests/importer/test_side_effects_of_imports.py`.
