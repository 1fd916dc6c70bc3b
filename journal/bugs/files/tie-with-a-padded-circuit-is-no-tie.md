# A tie with a padded circuit was no tie

`tie-with-a-padded-circuit-is-no-tie`. A model tester, whose part was "clients and connectors", found it. The line was a
fixed load in each center, and two overloads were missed.

## Cause

The public name kept the circuit's blanks and letter case, which differ between revisions.

## Fix

It has capitals and no blanks, and charters keep the names that they have. `federate` refuses an older card that spells
it otherwise.

## Test

`test_a_tie_has_one_public_name_however_its_circuit_is_spelled`, in `tests/importer/test_lost_limits_and_orders.py`.
