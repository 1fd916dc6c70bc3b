# RAW's RMPCT is dropped

A model tester, whose part was "connectors", found `raw-shares-of-remote-regulation-are-dropped`. RAW's RMPCT is dropped
silently, so plants that hold one bus share its reactive power wrongly.

## Cause

PowSyBl's reader fills no keys.

## Fix

Where several plants or FACTS devices hold one bus, RMPCT becomes their keys. The solver adds up the keys of a plant's
running units, so the share is divided among those. That costs a new model when a unit of such a plant starts or stops,
and after one's outage the plant's share falls with it.

## Test

`test_plants_share_by_rmpct_however_many_units_run`, in `tests/importer/test_raw_records.py`.
