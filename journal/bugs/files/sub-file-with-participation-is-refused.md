# A .sub file for transfer studies was refused

A model tester of the importer found `sub-file-with-participation-is-refused`. 0.7.0 read it.

## Cause

The new reader refuses what it does not know, and knew neither `PARTICIPATE`, `SCALE` nor comments after `#`.

## Fix

It passes over those three, which select no bus.

## Test

`test_a_subsystem_may_have_participation_factors`, in `tests/importer/test_raw_meanings.py`.
