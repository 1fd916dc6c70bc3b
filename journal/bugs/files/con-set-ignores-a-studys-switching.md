# A load that is set ignores a study's switching

`con-set-ignores-a-studys-switching` is what remained of
[the same fault of an increase](con-increase-ignores-a-studys-switching.md). The model that fixed that found it.

**How it showed.** A study stopped one of two equal loads, and `SET BUS 2 LOAD TO 70 MW` left 35 MW. Changes and moves of
generation in MW did the same. Changes in `PERCENT` were right.

**Cause.** The importer fixed each element's amount by the export.

**Fix.** The operation `total` sets what the sharing loads draw, and units now take `share`, `shed` and `total` too. The
center works out the parts in each state. A bus's units may be in two islands, each solved apart, so the placement keeps
a copy of the units that schemes work.

No action of a list now depends on the export's powers. So a new dispatch needs no new model, and the importer's own
copy of the sharing rules, `load_moves.py`, is gone. A model that 0.8.0 imported keeps its fixed amounts until it is
imported again.

**Not built.** Scaling to 0 and then raising needs no new operation, but loses the power factor and the units' shares.

**Test.** `tests/importer/test_moved_loads.py`.
