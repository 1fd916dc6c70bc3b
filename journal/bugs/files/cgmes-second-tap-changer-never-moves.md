# Of a transformer's two tap changers, one stays at its normal step whatever the SSH says

A model tester, whose part was "public reports", found `cgmes-second-tap-changer-never-moves`. Of a transformer's two
tap changers, one stays at its normal step whatever the SSH says.

## Cause

PowSyBl folds one tap into the other while it reads the EQ.

## Fix

PowSyBl is given the second on a twin transformer, and the branch gets both tables.

## Test

`test_each_tap_changer_stands_where_the_ssh_says`, in `tests/importer/test_cgmes.py`.
