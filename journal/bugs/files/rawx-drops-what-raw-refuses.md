# RAWX drops what RAW refuses

A model tester, whose part was "clients and connectors", found `rawx-drops-what-raw-refuses`. A RAWX file's induction
machines, series FACTS devices and bypasses vanished, so two lines were published with 75 MW for 115.

## Cause

PowerIO rewrote the file before anything checked it.

## Fix

RAWX is read into the same tables as RAW, and meets the same checks. A table that is not known is listed.

## Test

`test_equipment_that_is_not_modelled_is_refused`, in `tests/importer/test_rawx_equipment.py`.
