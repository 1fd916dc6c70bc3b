# Rounded voltages decided the flow over a border breaker

`rounded-voltages-decide-a-border-breakers-flow`. It is what the fix of
`area-import-loses-the-flow-over-a-border-breaker` left, which a model tester of the part "importer" found. The fifth
decimal of a voltage made 10 MVAr of 4.

## Cause

The bus's balance was used only if both ends had the very same voltage.

## Fix

Across any short branch, the balance now corrects the flow if the file's last decimals can explain the difference.
Taking it always would let a stale reading overrule exact voltages.

## Test

`test_rounded_voltages_do_not_decide_the_flow_over_a_border_breaker`, in `tests/importer/test_own_area.py`.
