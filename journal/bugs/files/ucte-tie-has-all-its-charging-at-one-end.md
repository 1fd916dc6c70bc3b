# A UCTE line to an X-node has all its charging at one end

A model tester, whose part was "connectors", found `ucte-tie-has-all-its-charging-at-one-end`. A UCTE or CGMES line to a
boundary point has all its charging at one end, misplacing up to 79 MVAr in public files.

## Cause

PowSyBl's boundary line has its shunt at one end.

## Fix

In CGMES and UCTE-DEF it has half at each, and two halves are joined by eliminating the point exactly. IIDM defines the
other form, and keeps it. Cost: such files no longer agree with PowSyBl to 1e-6 pu.

## Test

`test_a_line_to_an_x_node_has_half_its_charging_at_each_end`, in `tests/importer/test_borders.py`.
