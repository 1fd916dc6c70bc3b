# A compensator that regulates a line's reactive flow is given that flow as its own output

A model tester, whose part was "public reports", found `compensator-takes-a-flow-target-as-its-output`. A compensator
that regulates a line's reactive flow is given that flow as its own output.

## Cause

The target of a remote flow was taken for the device's own.

## Fix

It needs `--hold-controls`, as a unit does. Refusing converters likewise turned away ReliCapGrid's links, whose point of
coupling lies beyond their transformers. Those get the transformer's reactive losses at 1 pu, and are listed.

## Test

`test_a_compensator_takes_only_its_own_flow_target_as_its_output` and
`test_a_converter_makes_the_reactive_power_that_it_is_set_to`, in `tests/importer/test_cgmes.py`.
