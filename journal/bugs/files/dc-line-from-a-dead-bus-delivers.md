# A DC line from a dead bus delivers

> With `--area`, a DC line keeps its power though the file has its far bus isolated or dark.

`dc-line-from-a-dead-bus-delivers`. Found by a model tester of the clients and connectors.

**How it showed.** The far converter stood at a bus of type 4, or at one whose only line was open. With `--area` the
line delivered 50 MW. The whole file's import delivered none.

**Cause.** `_cut_dc_lines` in `own_area.py` gives the unit the terminal's status, and does not look at the far bus.

**Fix.** The unit runs only if the file connects the far bus to a running unit, as in the whole file's solution.

**Test.** `tests/importer/test_idle_equipment.py`.
