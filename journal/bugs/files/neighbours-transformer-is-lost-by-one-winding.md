# With `--area`, a neighbour's transformer is lost by one winding

A model tester, whose part was "clients and connectors", found `neighbours-transformer-is-lost-by-one-winding`. After
the outage that had its name, a transformer across a border still carried 75 MW between the neighbour's two windings.

## Cause

The one winding that was left kept the whole transformer's name.

## Fix

Only the center with the star point has the transformer. Elsewhere the winding is a plain tie under its own name, a
remark says so, and a list that names the whole is refused.

## Test

`test_an_outage_named_after_a_transformer_takes_all_its_windings`, in `tests/importer/test_stated_controls.py`.
