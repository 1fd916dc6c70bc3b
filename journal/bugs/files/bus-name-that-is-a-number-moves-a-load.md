# A bus name that is another bus's number moved a load

`bus-name-that-is-a-number-moves-a-load`. A model tester of the models and their files found it. Buses 2 and 3 were
named '3' and '2'. A snapshot by names gave 200 MW to the wrong one, and an overload was missed.

## Cause

A cell was tried as a number first. A first fix only remarked on such a case.

## Fix

A file with such a cell is refused, unless another cell is only a number and none is only a name. `+3` is only a number,
and `split` writes that. Refusing the case would have stopped every center that has one. A program that goes by numbers
must now add the sign if nothing else in its file shows that.

## Test

`tests/api/test_numbers_as_bus_names.py`.
