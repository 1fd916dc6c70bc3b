# A UCTE X-node with a second line loses its power, and is no tie

A model tester, whose part was "connectors", found `ucte-x-node-with-two-lines-loses-its-power`. A UCTE X-node with a
second line, even an open one, silently loses its exchange and its tie.

## Cause

PowSyBl pairs any two lines at an X-node, and the importer then passed over the node's power.

## Fix

PowSyBl's pairs are ignored for UCTE-DEF. A node is paired only if two countries meet there, and its power always
counts, once.

## Test

`test_an_x_node_with_two_lines_of_one_owner_keeps_its_power`, in `tests/importer/test_borders.py`.
