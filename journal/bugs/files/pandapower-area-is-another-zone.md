# `--area 2` keeps pandapower's zone 10

A model tester, whose part was "leads", found `pandapower-area-is-another-zone`. pandapower's zones are renumbered in
the order of their text, so with ten zones --area 2 silently imports and publishes zone 10.

## Cause

Zones were numbered afresh in the order of their text, and one bus without a zone put all buses in area 1.

## Fix

Zones that are whole numbers from 1 keep them. Others are numbered in order, and a remark gives each one's area. A bus
without a zone goes with its neighbours. Named zones, like countries, still shift if one is added.

## Test

`test_zones_keep_their_numbers_or_are_told_theirs`, in `tests/importer/test_pandapower.py`.
