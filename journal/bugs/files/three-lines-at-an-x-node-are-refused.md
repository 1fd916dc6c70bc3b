# Three closed lines at an X-node were refused

`three-lines-at-an-x-node-are-refused`. It is what the fix of `ucte-x-node-with-two-lines-loses-its-power` left, which a
model tester of the part "connectors" found.

## Cause

PowSyBl pairs the closed lines, and gives up at three.

## Fix

It is given them open, and they are closed once it has loaded the file.

## Test

`test_an_x_node_may_have_three_closed_lines`, in `tests/importer/test_borders.py`.
