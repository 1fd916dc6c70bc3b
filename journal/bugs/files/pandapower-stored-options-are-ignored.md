# A pandapower file's stored options are ignored

A model tester, whose part was "connectors", found `pandapower-stored-options-are-ignored`. Options stored in a
pandapower file, such as line temperature, are silently ignored.

## Cause

Nothing read `user_pf_options`.

## Fix

Line temperature, the transformer model and constant loads are followed. Any other option that is not on a list of
harmless ones is named, unless it has the value that Tieline assumes.

## Test

`test_the_voltages_are_pandapowers`, in `tests/importer/test_pandapower.py`.
