# Closed fuses and disconnecting circuit breakers vanish from a CGMES 3 network

A model tester, whose part was "public reports", found `cgmes-fuses-and-disconnecting-breakers-vanish`. Closed fuses and
disconnecting circuit breakers vanish from a CGMES 3 network, cutting off what is behind them.

## Cause

PowSyBl's query knows seven classes of switch, and skips any object that lacks an attribute of its query. The count that
was to catch this had no switches.

## Fix

Switches are read from the file's objects, in all their classes. A fuse clears a fault as a breaker does. Any other
connected object with a terminal is refused by class and name.

## Test

`test_every_class_of_switch_is_one` and `test_an_object_counts_without_its_optional_attributes`, in
`tests/importer/test_cgmes.py`.
