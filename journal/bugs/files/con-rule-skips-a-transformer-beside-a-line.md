# A rule skipped a transformer with a line's buses and circuit

A model tester of the importer found `con-rule-skips-a-transformer-beside-a-line`. The overload after the transformer's
loss was missed. 0.7.0 refused the list.

## Cause

Both outages had one name, and the statement that a rule gave did not say which kind of branch it meant.

## Fix

A rule's statement carries the kind. Such a transformer's outage begins with `T_`, whether or not the line is in
service. A statement that is written out cannot tell the two apart, and still takes the line if both run the same way.

## Test

`test_a_rule_covers_a_transformer_with_the_circuit_of_a_line`, in `tests/importer/test_raw_meanings.py`.
