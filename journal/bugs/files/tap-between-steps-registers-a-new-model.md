# A tap between its steps registered a new model

`tap-between-steps-registers-a-new-model`. It is what the fix of `moving-a-tap-registers-a-new-model` left, which a
model tester of the part "connectors" found. It did so on a tie, and on a transformer with a magnetising admittance.

## Cause

That admittance stands behind the ratio, and so changes with it, and no snapshot could state one. The rule for ties was
a wrong guess: at a named boundary, each owner may state its own ratio.

## Fix

From protocol 9 on, a snapshot may state a branch's impedance and admittance. The watch does so only where the ratio or
the shift has moved. Stating the difference as a shunt of the bus was not built, since it would stay after the
transformer's outage.

## Test

`test_a_tap_moves_without_a_new_model_though_its_transformer_is_magnetised`,
`test_such_moves_give_the_flows_of_fresh_imports`, in `tests/importer/test_cycles_equal_fresh_imports.py`.
