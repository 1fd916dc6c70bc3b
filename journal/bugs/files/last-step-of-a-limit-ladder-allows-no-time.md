# An overload that an IIDM file allows for 60 s is published with 0 s allowed

A model tester, whose part was "leads", found `last-step-of-a-limit-ladder-allows-no-time`. An IIDM limit ladder's last
step, which has no value, is dropped, so an overload that PowSyBl allows for 60 s is published with 0 s allowed.

## Cause

A step without a value was dropped.

## Fix

It gets a value that no flow reaches. One of 600 s or more is listed instead, since it would end all judging of that
branch after outages.

## Test

`test_a_ladder_of_either_kind_keeps_its_last_step`, in `tests/importer/test_iidm.py`.
